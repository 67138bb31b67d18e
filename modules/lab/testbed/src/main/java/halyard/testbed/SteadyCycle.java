package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.Phase;
import java.util.List;

/** One cycle of {@link Steady}: normal load, a spike, an overload a third as long, and normal load again. */
record SteadyCycle(Phase calm, Phase spike, Phase overload) {
    private static final double MOST_BUSY = 0.6;
    private static final double LEAST_BUSY = 0.02;
    private static final double SPIKE_SHARE = 0.75;

    /**
     * As busy as it can be while at most {@code maxActions} are offered in it. A flooded venue accepts far more than a
     * ramp finds, so no reject is counted on.
     */
    static SteadyCycle fitting(double seconds, int peak, int overloadRate, double maxActions) {
        int normal = peak / 10;
        double busyRate = SPIKE_SHARE * peak + (1 - SPIKE_SHARE) * overloadRate;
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
