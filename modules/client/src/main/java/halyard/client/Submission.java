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
        /** In a queue, to be given back or, if it is a cancel, sent again. */
        QUEUED,
        /** To be sent again in its shard's {@link CallOrder}. */
        IN_LINE,
        /** In doubt from an earlier connection, until its ack comes or the {@link Barrier} passes. */
        LEFT_BEHIND,
        /** In doubt, and not to be sent again. Only the report stream can settle it. */
        LISTENING,
        /** It has its ack, and waits for the barrier to say whether that is a repeat. */
        HELD
    }

    final int slot;
    final Action action = new Action();
    State state = State.DONE;

    @SuppressWarnings("NullAway.Init") // Set when it is opened.
    Lane lane;

    long tag;
    /** Its place in the session's order. */
    long serial;

    long hash;
    /** The latest attempt's request number. */
    long request;

    long submittedNs;
    /** After this it must not enter the market. */
    long deadlineNs;

    long sentNs;
    long notBeforeNs;
    /** Those that the client rejected itself count too. */
    int attempts;

    // The latest ack that its shard had given before its first attempt.
    int afterEpoch;
    long afterPosition;

    boolean wasSent;
    /** Unless an attempt of it has had one, its action bears the program's name. */
    boolean hadGeneration;
    /** An attempt of this submission may have been sequenced. No later reject changes that, but a barrier does. */
    boolean inDoubt;
    /** Some other submission may have used the ID. */
    boolean reused;
    /** Its caller has been told that its fate is unknown. It keeps its place in the window until the gateway answers. */
    boolean overdue;

    /** What its caller hears if it ends now and is not in doubt. */
    Failure lastReject = Failure.NO_GATEWAY;

    @Nullable
    Ack heldAck;

    // Among the open ones, in the session's order.
    @Nullable
    Submission older;

    @Nullable
    Submission newer;

    Submission(int slot) {
        this.slot = slot;
    }

    /** Its lane counts its submissions by state, so only this may change one. */
    void become(State next) {
        if (next == State.HELD || next == State.LEFT_BEHIND) {
            lane.onAwaitsBarrier(this);
        }
        count(-1);
        state = next;
        count(1);
    }

    void moveTo(Lane other) {
        count(-1);
        lane = other;
        count(1);
    }

    boolean hasId(long idHash, int account, int instrument, ClientId clientId) {
        return hash == idHash
                && action.account == account
                && action.instrument == instrument
                && action.clientId.equals(clientId);
    }

    private void count(int change) {
        lane.order.count(this, change);
        lane.held += state == State.HELD ? change : 0;
    }
}
