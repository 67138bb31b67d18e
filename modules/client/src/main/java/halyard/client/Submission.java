package halyard.client;

import halyard.orders.Action;
import halyard.orders.ClientId;
import org.jspecify.annotations.Nullable;

/** One submitted action, from {@code submit} until its caller and its last attempt both have their answers. Pooled. */
final class Submission {
    enum State {
        /** In the pool, or answered and not yet dropped from a queue. */
        DONE,
        IN_FLIGHT,
        /** In a queue, to be sent again or given back. */
        QUEUED,

        /** In doubt, and not to be sent again. Only the report stream can settle it. */
        LISTENING
    }

    final int slot;
    final Action action = new Action();
    State state = State.DONE;
    long tag;
    /** Its place in the session's order. */
    long serial;

    long hash;
    /** Of its order's name. */
    long orderHash;
    /** The latest attempt's request number. */
    long request;

    long submittedNs;
    /** After this it must not enter the market. */
    long deadlineNs;

    long sentNs;
    long notBeforeNs;
    /** Those that the client rejected itself count too. */
    int attempts;

    boolean wasSent;
    /** An attempt of this submission may have been sequenced. No later reject changes that. */
    boolean inDoubt;
    /** Some other submission may have used the ID. */
    boolean reused;
    /** No later action of its account and instrument, a cancel apart, may pass it. */
    boolean blocks;
    /** A later request about its order has been sent, which sending this one could undo. */
    boolean overtaken;
    /** Its shard's next round of {@link Resends} waits for its answer. */
    boolean isAwaited;
    /** A gateway rejected its latest attempt. */
    boolean wasRejected;
    /** A resend could be sequenced behind a later action. */
    boolean isPassed;
    /** It is queued only to end, should no report have settled it by then. */
    boolean retired;
    /** Its caller has been told that its fate is unknown. It keeps its place in the window until the gateway answers. */
    boolean overdue;

    /** What its caller hears if it ends now and is not in doubt. */
    Failure lastReject = Failure.NO_GATEWAY;

    // Among the open ones, in the session's order.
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
