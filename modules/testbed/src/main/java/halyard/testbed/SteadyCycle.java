package halyard.testbed;

import halyard.flow.Phase;
import java.util.List;

/** One cycle of {@link Steady}: normal load, a spike, an overload a third as long, and normal load again. */
record SteadyCycle(Phase calm, Phase spike, Phase overload) {
    private static final double MOST_BUSY = 0.6;
    private static final double LEAST_BUSY = 0.02;
    private static final double SPIKE_SHARE = 0.75;
    /** Of an overload's rows, about a third are accepted. This leaves room for a capacity that was put too low. */
    private static final double ACCEPTED_SHARE = 0.5;

    /** As busy as it can be while the venue accepts at most {@code maxActions} in it. */
    static SteadyCycle fitting(double seconds, int peak, int overloadRate, double maxActions) {
        int normal = peak / 10;
        double busyRate = SPIKE_SHARE * peak + (1 - SPIKE_SHARE) * ACCEPTED_SHARE * overloadRate;
        double busySeconds = Math.min(MOST_BUSY * seconds, (maxActions - normal * seconds) / (busyRate - normal));
        if (busySeconds < LEAST_BUSY * seconds) {
            throw new ClusterException("the disk can't hold that much history; lower --seconds or --rate");
        }
        return new SteadyCycle(
                Phase.of(normal, (seconds - busySeconds) / 2),
                Phase.of(peak, SPIKE_SHARE * busySeconds),
                Phase.of(overloadRate, (1 - SPIKE_SHARE) * busySeconds));
    }

    List<Phase> phases() {
        return List.of(calm, spike, overload, calm);
    }
}
