package halyard.gateway.core;

/**
 * A planned change of primary takes milliseconds, so what would be rejected meanwhile waits for the successor. It goes on
 * only once the stream has shown what became of every earlier attempt, so that a session's actions keep their order.
 */
final class Handover {
    private final AwakeClock clock;
    private boolean underWay;
    private int fromEpoch;
    private int streamEpoch;
    private long beganNs;

    Handover(AwakeClock clock) {
        this.clock = clock;
    }

    boolean isUnderWay() {
        return underWay;
    }

    /** Each epoch is waited for only once. */
    void begin(int endedEpoch) {
        if (endedEpoch > fromEpoch) {
            underWay = true;
            fromEpoch = endedEpoch;
            beganNs = clock.nowNs();
        }
    }

    void onStreamEpoch(int epoch) {
        streamEpoch = epoch;
    }

    boolean isCompletedBy(ReplicaLink primary) {
        return underWay && Math.min(streamEpoch, primary.epoch) > fromEpoch;
    }

    /** The successor may have died. */
    boolean isOverdue() {
        return underWay && clock.since(beganNs) > clock.timeoutNs();
    }

    void end() {
        underWay = false;
    }
}
