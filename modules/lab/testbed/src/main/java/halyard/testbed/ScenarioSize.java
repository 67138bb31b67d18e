package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.orders.Site;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How big a scenario is. Each reads only what it needs.
 *
 * @param rate the peak, in actions a second
 * @param site the site that is lost or rebuilt
 * @param orders the resting orders before a rebuild
 * @param actions the length of a long history
 * @param idMemoryMb each replica's cap for IDs, or null for the cluster's own
 */
public record ScenarioSize(
        int rate,
        int seconds,
        int runs,
        Site site,
        long orders,
        long actions,
        @Nullable Integer idMemoryMb,
        Excess excess,
        Lag lag,
        Sessions sessions) {
    private static final int LEAST_ID_MEMORY_MB = 16;

    /**
     * What an overload is measured against.
     *
     * @param capacity the actions a second that are sustained, or null to find out
     * @param oneShard whether an overload is all on one shard, and the capacity that shard's
     */
    public record Excess(@Nullable Integer capacity, boolean oneShard) {
        public Excess {
            if (capacity != null) {
                requireWithin("--capacity", capacity, 100, 30_000_000);
            }
        }
    }

    /**
     * How far a standby falls behind, and whether it has those entries and has only not matched them.
     *
     * @param farMbit the bandwidth of West's links
     */
    public record Lag(long entries, boolean unmatched, int farMbit) {
        public Lag {
            requireWithin("--far-mbit", farMbit, 1, 1_000_000);
            requireWithin("--lag", entries, 1, 1_000_000_000);
        }
    }

    /** How many make a crowd, and Zipf's exponent for their rates. */
    public record Sessions(int count, double skew) {
        public Sessions {
            requireWithin("--sessions", count, 1, 60_000);
            if (!(skew >= 0 && skew <= 3)) {
                throw new ClusterException("--skew must be from 0 to 3");
            }
        }
    }

    public ScenarioSize {
        requireWithin("--rate", rate, 100, 10_000_000);
        requireWithin("--seconds", seconds, 1, 86_400);
        requireWithin("--runs", runs, 1, 100);
        requireWithin("--orders", orders, 1, 1_000_000_000);
        requireWithin("--actions", actions, 10_000, 100_000_000_000L);
        requireWithin(
                "--id-memory-mb", idMemoryMb == null ? LEAST_ID_MEMORY_MB : idMemoryMb, LEAST_ID_MEMORY_MB, 1 << 20);
    }

    static void requireWithin(String option, long value, long min, long max) {
        if (value < min || value > max) {
            throw new ClusterException(Text.format("%s must be from %,d to %,d", option, min, max));
        }
    }

    /** The peak, until the load is stopped. */
    Profile endlessPeak() {
        return Profile.of(
                Profile.freshSeed(), Phase.of(rate, (double) Duration.ofDays(1).toSeconds()));
    }
}
