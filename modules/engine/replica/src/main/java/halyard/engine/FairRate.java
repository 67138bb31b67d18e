package halyard.engine;

/**
 * Decides when a shard is overloaded, and then how many new orders a second each gateway may pass on for one session, and
 * for one instrument. The rate moves to keep the backlog short, so the loudest take the rejects and the quiet never
 * reach it.
 */
final class FairRate {
    static final long STEP_NS = 2_000_000;
    static final int UNLIMITED = 0;

    /** A burst grows the backlog for a step or two, and a flood for longer. */
    private static final int FLOOD_STEPS = 4;

    private static final long GROWING_WAIT_NS = 40_000_000;
    private static final long STANDING_WAIT_NS = 15_000_000;
    private static final long STANDING_NS = 200_000_000;

    private static final long TARGET_WAIT_NS = 2_000_000;
    /** How soon a wait that is off its target should be back there. */
    private static final double SETTLE_NS = 40_000_000;
    /** Cancels and the far site's lag take their part, so the rate may have to be under an even share. */
    private static final int LEAST_SHARE_DIVISOR = 2;

    private static final double HIGHEST = 4_000_000;

    private double rate = UNLIMITED;
    /** Actions a second, in the latest steps that had a backlog. */
    private double capacity;

    private int arrived;
    private int served;
    private long transitSumNs;
    private long lastTransitNs;
    private int growingSteps;
    private int floodingSteps;
    private long stepStartNs;
    private long lastCalmNs;
    private long lastLimitingNs;

    int perSecond() {
        return (int) rate;
    }

    boolean isShedding() {
        return rate != UNLIMITED;
    }

    /** How long that many attempts would take at the latest pace. */
    long nsToServe(long attempts) {
        return (long) (attempts * 1e9 / Math.max(1, capacity));
    }

    /** Takes the time that the attempt spent in buffers on its way. */
    void onArrived(long transitNs) {
        arrived++;
        transitSumNs += transitNs;
    }

    void onServed() {
        served++;
    }

    /** Nothing waits, and it is not shedding. */
    void onIdle(long nowNs) {
        lastCalmNs = nowNs;
        growingSteps = 0;
        floodingSteps = 0;
        lastTransitNs = 0;
        beginStep(nowNs);
    }

    long nextStepNs() {
        return stepStartNs + STEP_NS;
    }

    void step(long nowNs, long longestWaitNs, int sessions) {
        double seconds = (nowNs - stepStartNs) / 1e9;
        lastCalmNs = longestWaitNs <= STANDING_WAIT_NS ? nowNs : lastCalmNs;
        watchGrowth();
        if (longestWaitNs > TARGET_WAIT_NS || served / seconds > capacity) {
            capacity += (served / seconds - capacity) / 4;
        }
        if (isShedding()) {
            adjust(nowNs, arrived / seconds, longestWaitNs, sessions);
        } else if (floodingSteps >= FLOOD_STEPS
                || (growingSteps >= FLOOD_STEPS && longestWaitNs > GROWING_WAIT_NS)
                || nowNs - lastCalmNs > STANDING_NS) {
            rate = leastRate(sessions);
            lastLimitingNs = nowNs;
        }
        beginStep(nowNs);
    }

    /** After a stall, too, much arrives at once. But each read then brings fresher attempts than the last. */
    private void watchGrowth() {
        long transitNs = transitSumNs / Math.max(1, arrived);
        boolean catchingUp = transitNs < lastTransitNs - STEP_NS;
        lastTransitNs = transitNs;
        growingSteps = arrived > served && !catchingUp ? growingSteps + 1 : 0;
        floodingSteps = arrived > 2 * served && served > 0 && !catchingUp ? floodingSteps + 1 : 0;
    }

    private double leastRate(int sessions) {
        return Math.min(HIGHEST, 1 + capacity / LEAST_SHARE_DIVISOR / Math.max(1, sessions));
    }

    private void adjust(long nowNs, double arriving, long longestWaitNs, int sessions) {
        double wanted = 1 + capacity * (1 + (TARGET_WAIT_NS - longestWaitNs) / SETTLE_NS);
        // Only half of the correction, because the gateways' answer to the last one is still on its way.
        double correction = Math.sqrt(clamp(wanted / Math.max(arriving, Double.MIN_NORMAL), 0.25, 1.25));
        rate = clamp(rate * correction, leastRate(sessions), HIGHEST);
        lastLimitingNs = rate < HIGHEST / 2 ? nowNs : lastLimitingNs;
        if (nowNs - lastLimitingNs > STANDING_NS && nowNs - lastCalmNs < STANDING_NS) {
            rate = UNLIMITED;
        }
    }

    private void beginStep(long nowNs) {
        stepStartNs = nowNs;
        arrived = 0;
        transitSumNs = 0;
        served = 0;
    }

    private static double clamp(double value, double least, double most) {
        return Math.max(least, Math.min(most, value));
    }
}
