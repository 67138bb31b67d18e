package halyard.testbed;

import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import halyard.orders.Site;
import halyard.venue.Venue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How big a bench is.
 *
 * @param rate the peak; the normal rate is a tenth of it
 * @param sessions the order sessions of the parts with many
 * @param hold the first rate to hold, or null to find one by a ramp
 */
public record BenchSize(
        int rate,
        int seconds,
        int runs,
        int sessions,
        @Nullable Integer hold,
        List<ProfileName> profiles,
        Economy economy) {
    public BenchSize {
        ScenarioSize.requireWithin("--rate", rate, 1_000, 10_000_000);
        ScenarioSize.requireWithin("--seconds", seconds, 1, 3_600);
        ScenarioSize.requireWithin("--runs", runs, 1, 10);
        ScenarioSize.requireWithin("--sessions", sessions, 100, 20_000);
        if (!ProfileName.spikes().containsAll(profiles)) {
            throw new IllegalArgumentException("--profiles takes some of " + ProfileName.spikes());
        }
        if (hold != null) {
            ScenarioSize.requireWithin("--hold", hold, 1_000, 30_000_000);
        }
    }

    /** A measurement follows the warm-up. */
    long fromNs() {
        return Trial.WARM_UP.toNanos();
    }

    long toNs() {
        return fromNs() + seconds * Trial.SECOND_NS;
    }

    /** A storm falls in the measurement. */
    Profile profileAtPeak(ProfileName name) {
        return name.profile(Profile.freshSeed())
                .withPhases(List.of(Phase.of(rate, fromNs() / 1e9), Phase.of(rate, seconds)));
    }

    /** Those of each firm in each site. */
    int sessionsPerSite(Venue venue) {
        return (sessions - 1) / (Site.COUNT * venue.firms().size()) + 1;
    }

    Phase phaseAt(int atRate) {
        return Phase.of(atRate, toNs() / 1e9);
    }
}
