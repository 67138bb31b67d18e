package halyard.gateway.core;

import halyard.orders.ByteReader;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A question to a replica. Each kind overrides the answers that it expects. */
abstract class Query {
    enum State {
        /** Waiting for a replica, for its turn, or for its time. */
        QUEUED,
        /** Waiting for an answer. */
        ASKED,
        /** Waiting for the client to take the last answer. */
        PAUSED,
        DONE
    }

    State state = State.QUEUED;
    /** When a queued query may be asked, or an asked one has failed. */
    long dueNs;

    long id;
    /** An answer from before this position fails the query. See {@link FreshQuery}. */
    long freshPosition;

    @Nullable
    Queries owner;

    @Nullable
    ReplicaLink replica;

    int replicaGeneration;

    abstract void ask(ReplicaRequests replica, long id);

    /** Must call {@link #finish} or {@link #retryLater}. */
    abstract void onFailed(RejectCause cause);

    /** Whose share it counts against, or 0 if it is the gateway's own. */
    int firm() {
        return 0;
    }

    /** Whether the query would rather wait for a replica than fail. */
    boolean isPatient() {
        return true;
    }

    boolean needsIndex() {
        return false;
    }

    /** Whether it holds a view open on the replica. */
    boolean isView() {
        return false;
    }

    /** Whether its client, if it has one, can take the next answer. */
    boolean isReady() {
        return true;
    }

    boolean isAbandoned() {
        return false;
    }

    void onFresh(long position) {}

    void onNoReports(long position) {}

    void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {}

    void onOrderState(OrderStateDecoder state, ByteReader openOrder) {}

    void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {}

    /** Follows the start, unless all the view's instruments are unrestricted. */
    void onViewStatuses(List<InstrumentStatus> restricted) {}

    void onViewPage(ViewPart part, boolean last, ByteReader orders) {}

    final void finish() {
        Objects.requireNonNull(owner).settle(this, State.DONE);
    }

    final void retryLater() {
        Objects.requireNonNull(owner).settle(this, State.QUEUED);
    }
}
