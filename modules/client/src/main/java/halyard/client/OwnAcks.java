package halyard.client;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Era;

/**
 * Says whether an ack on one shard came of a call's own attempt, or of another use of its ID. A tag counts a program's
 * actions, so it tells them apart. Positions tell them from an earlier program's, and from those of the count's last lap.
 */
final class OwnAcks {
    enum Verdict {
        OWN,
        REPEAT,
        /** Only a barrier can tell. */
        UNDECIDED
    }

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** The program had the shard at every position from this one on. */
    private long ownFrom = UNKNOWN;
    /** And at none before. */
    private boolean isExact;

    private int era;
    private int heardEpoch;
    private long heardPosition;

    boolean knowsWhereItBegan() {
        return isExact;
    }

    void onFirstAttempt(Submission call) {
        call.afterEpoch = heardEpoch;
        call.afterPosition = heardPosition;
    }

    void onAnyAck(Ack ack) {
        if (ack.epoch > heardEpoch || (ack.epoch == heardEpoch && ack.position > heardPosition)) {
            heardEpoch = ack.epoch;
            heardPosition = ack.position;
            enter(Era.of(ack.epoch));
        }
    }

    void onBarrierPassed(long programPosition, int barrierEra) {
        enter(barrierEra);
        if (!isExact && barrierEra == era) {
            ownFrom = programPosition + 1;
            isExact = true;
        }
    }

    /** For the gateway's repeat of this request. It sends only a cancel twice, so of any other attempt it knows, whatever the tag. */
    static boolean isSurelyRepeated(Submission call, long request) {
        return call.lackedGeneration && call.request == request && !call.inDoubt && CallOrder.takesPart(call);
    }

    /** {@code isSaidUsed} is the gateway's view, which takes an attempt of an earlier connection for another's. */
    Verdict judge(Submission call, Ack ack, boolean isSaidUsed) {
        if (ack.attemptTag == Action.NO_ATTEMPT) {
            return isSaidUsed ? Verdict.REPEAT : Verdict.OWN;
        }
        if (ack.attemptTag != call.action.attemptTag
                || (ack.position <= call.afterPosition && ack.epoch <= call.afterEpoch)) {
            return Verdict.REPEAT;
        }
        if (call.lackedGeneration) {
            return Verdict.OWN;
        }
        if (ack.isShared) {
            // So is this program's own cancel, once it has lost the session.
            return ack.kind == ActionKind.CANCEL && !isSaidUsed ? Verdict.OWN : Verdict.REPEAT;
        }
        if (ack.position >= ownFrom) {
            return Verdict.OWN;
        }
        if (isExact) {
            return Verdict.REPEAT;
        }
        if (isSaidUsed || call.inDoubt || call.reused) {
            return Verdict.UNDECIDED;
        }
        ownFrom = ack.position;
        return Verdict.OWN;
    }

    /** A new era gives positions out again. */
    private void enter(int latestEra) {
        if (latestEra > era) {
            era = latestEra;
            ownFrom = UNKNOWN;
            isExact = false;
        }
    }
}
