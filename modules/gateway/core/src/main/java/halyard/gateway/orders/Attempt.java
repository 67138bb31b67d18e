package halyard.gateway.orders;

import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One action that a client is waiting for. Pooled by its table. */
final class Attempt extends Lane.Entry {
    enum State {
        /** Not sent, and waiting in the {@link SessionOrderQueue}. */
        IN_LINE,
        /** Waiting in the {@link Backlog}. */
        QUEUED,
        /** Not sent, or sent in vain, and waiting for a {@link Handover} to end. */
        PARKED,
        /** Turned away, but a replica is asked whether its ID has an outcome. */
        LOOKING_UP,
        /** Sent to the primary of its epoch. */
        SENT,
        /** The stream has shown it, so no takeover ends it, but its session has yet to be sent the ack. */
        SEQUENCED
    }

    State state = State.IN_LINE;

    /** Null while the attempt is in the pool. */
    @Nullable
    Sender sender;

    long request;

    // On the busy clock.
    long arrivedNs;
    long answerByNs;

    /** The last earlier epoch that this cancel went to, while the stream may still show it there. Otherwise 0. */
    int doubtfulEpoch;

    /** Its place among its shard's attempts and mass cancels. */
    long turn;
    /** Unless null, it has taken from this rate limit, and gives that back if it is a repeat. */
    @Nullable
    Allowance lender;
    /** If it came past the rate limit, how many of its session's loans must end before it is judged again. Otherwise 0. */
    long awaitedLoans;
    /** Why it was only looked up. */
    RejectCause lookupCause = RejectCause.OVERLOAD;

    /** The primary has said that its ID has no outcome. */
    boolean isMissed;

    // For the LookupWindow.
    boolean isLookedUp;

    // For the Backlog.

    long queuedAs;
    boolean isHeldCancel;

    // For the Pacing.
    boolean wasSentLate;
    boolean isInWindow;
    boolean isExcess;
    Finding finding = Finding.NOT_OPEN;

    /** If it has left the ring, the number that it was sent with, until it gets another. Otherwise 0. */
    long ringNumber;

    // For the AttemptTable.
    boolean isHashed;

    @Nullable
    Attempt older;

    @Nullable
    Attempt newer;

    /** The low bits of its number are always its slot. */
    Attempt(int slot) {
        number = slot;
    }

    /** What the rest of it has is set before each use. */
    void clear() {
        sender = null;
        naming = null;
        resubmission = false;
        isMissed = false;
        wasSentLate = false;
        awaitedLoans = 0;
        doubtfulEpoch = 0;
    }

    Sender owner() {
        return Objects.requireNonNull(sender);
    }

    boolean mayBeSequenced() {
        return state == State.SENT || state == State.SEQUENCED;
    }

    boolean isSentBefore(int laterEpoch) {
        return state == State.SENT && epoch < laterEpoch;
    }

    boolean made(Action sequenced) {
        return mayBeSequenced()
                && action.attemptTag == sequenced.attemptTag
                && action.sender == sequenced.sender
                && (action.sender != Action.UNNAMED || !sequenced.isShared)
                && isFor(sequenced);
    }

    boolean isFor(Action other) {
        return action.session == other.session
                && action.account == other.account
                && action.instrument == other.instrument
                && action.clientId.equals(other.clientId);
    }
}
