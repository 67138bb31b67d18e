package halyard.testbed;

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
 * @param capacity the actions a second that the venue is said to sustain
 * @param lag the entries that a standby falls behind
 */
public record ScenarioSize(
        int rate,
        int seconds,
        int runs,
        Site site,
        long orders,
        long actions,
        @Nullable Integer idMemoryMb,
        int capacity,
        long lag) {
    private static final int LEAST_ID_MEMORY_MB = 16;

    public ScenarioSize {
        requireWithin("--rate", rate, 100, 10_000_000);
        requireWithin("--seconds", seconds, 1, 86_400);
        requireWithin("--runs", runs, 1, 100);
        requireWithin("--orders", orders, 1, 1_000_000_000);
        requireWithin("--actions", actions, 10_000, 100_000_000_000L);
        requireWithin(
                "--id-memory-mb", idMemoryMb == null ? LEAST_ID_MEMORY_MB : idMemoryMb, LEAST_ID_MEMORY_MB, 1 << 20);
        requireWithin("--capacity", capacity, 100, 30_000_000);
        requireWithin("--lag", lag, 1, 1_000_000_000);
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
