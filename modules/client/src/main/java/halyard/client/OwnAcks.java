package halyard.client;

import halyard.orders.Action;
import halyard.orders.Origin;

/**
 * Says whether an ack on one shard came of a call's own attempt, when its gateway can't. A tag counts a program's actions, so it
 * tells them apart. The program's name, or else the journal's word on who held the session, tells them from another program's.
 */
final class OwnAcks {
    enum Verdict {
        OWN,
        REPEAT,
        /** Only a barrier can tell. */
        UNDECIDED
    }

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** The program has held the shard from here on, as a barrier on this connection has said. A successor would end that first. */
    private long programPosition = UNKNOWN;

    private int heardEpoch;
    private long heardPosition;

    /** An ack that was heard before the call is of the count's last lap, if it has the same tag. */
    void onFirstAttempt(Submission call) {
        call.afterEpoch = heardEpoch;
        call.afterPosition = heardPosition;
    }

    void onAnyAck(Ack ack) {
        if (ack.epoch > heardEpoch || (ack.epoch == heardEpoch && ack.position > heardPosition)) {
            heardEpoch = ack.epoch;
            heardPosition = ack.position;
        }
    }

    void onBarrierPassed(long programPosition) {
        this.programPosition = programPosition;
    }

    /** A successor may take the shard before the next connection is there to see it. */
    void onDisconnected() {
        programPosition = UNKNOWN;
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
        if (ack.origin == Origin.OWN) {
            return Verdict.OWN;
        }
        if (!call.hadGeneration) {
            return Verdict.REPEAT;
        }
        if (programPosition == UNKNOWN) {
            return Verdict.UNDECIDED;
        }
        return ack.origin == Origin.HOLDER && ack.position > programPosition ? Verdict.OWN : Verdict.REPEAT;
    }
}
