package halyard.gateway.orders;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.uplink.ReplicaLink;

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
    private long passableUpToNs = -1;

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

    /** What comes from now on may be sequenced ahead of the attempts so far, which may have been lost. */
    void onPassingPossible() {
        passableUpToNs = clock.busyNs();
    }

    /** Not one that may have been passed, which would then be sequenced out of its session's order. */
    boolean keeps(Attempt attempt) {
        return underWay && attempt.arrivedNs > passableUpToNs;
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
