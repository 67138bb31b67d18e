package halyard.client;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import org.jspecify.annotations.Nullable;

/** One submitted action, from {@code submit} to its final answer. Pooled. */
final class Submission {
    enum State {
        /** In the pool, or answered and not yet dropped from a queue. */
        DONE,
        IN_FLIGHT,
        /** In a queue, to be sent or to run out of time. */
        WAITING
    }

    final int slot;
    final Action action = new Action();
    State state = State.DONE;
    long tag;
    /** Its place in the session's order. */
    long serial;

    long hash;
    /** The latest attempt's request number. */
    long request;

    long expiryNs;
    long notBeforeNs;
    int attempts;
    int setbacks;
    /** An attempt of this submission may have been sequenced. No later reject changes that. */
    boolean inDoubt;
    /** Some other submission may have used the ID. */
    boolean reused;
    /** Later actions of its account and instrument must queue behind it. */
    boolean blocks;
    /** Whether its attempt in flight came out of a {@link Lane}. */
    boolean hasTurn;

    /** An action that was never sent counts as unable to reach the venue. */
    RejectCause lastCause = RejectCause.UNREACHABLE;

    @Nullable
    Submission next;

    // Its attempt in flight, in the SendWindow. While it is held for room there, the time is that of its submission.
    long sentNs;
    long sentNumber;

    @Nullable
    Submission older;

    @Nullable
    Submission newer;

    Submission(int slot) {
        this.slot = slot;
    }

    boolean hasId(long idHash, int account, int instrument, ClientId clientId) {
        return hash == idHash
                && action.account == account
                && action.instrument == instrument
                && action.clientId.equals(clientId);
    }
}
