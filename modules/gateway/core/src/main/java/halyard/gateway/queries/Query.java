package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.AccountRisk;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.FirmRequest;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.shardprotocol.Ranking;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A question to a replica. Each kind overrides the answers that it expects. */
public abstract class Query {
    public enum State {
        /** Waiting for a replica, for its turn, or for its time. */
        QUEUED,
        /** Waiting for an answer. */
        ASKED,
        /** Waiting for the client to take the last answer. */
        PAUSED,
        DONE
    }

    public State state = State.QUEUED;
    /** When a queued query may be asked, or an asked one has failed. */
    public long dueNs;

    /** On the busy clock. Unless it is patient, it fails if its answer has not begun by then. */
    long answerByNs;

    long id;
    /** An answer from before this position fails the query. See {@link FreshQuery}. */
    public long freshPosition;

    /** Takes it off its replica. */
    @Nullable
    BiConsumer<Query, State> settler;

    @Nullable
    public ReplicaLink replica;

    int replicaReconnects;

    private final @Nullable Caller caller;

    /** A question of the gateway's own. */
    protected Query() {
        this(null);
    }

    /** A client's question counts against its firm, fails rather than waits, and ends with its session. */
    protected Query(@Nullable Caller caller) {
        this.caller = caller;
    }

    public abstract void ask(ReplicaRequests replica, long id);

    /** Must call {@link #finish} or {@link #retryLater}. */
    public abstract void onFailed(RejectCause cause);

    /** Whose share it counts against, or 0 if it is the gateway's own. */
    public int firm() {
        return caller == null ? 0 : caller.firmId();
    }

    /** Whether the query would rather wait for a replica than fail. */
    public boolean isPatient() {
        return caller == null;
    }

    public boolean needsIndex() {
        return false;
    }

    /** Null if the replica that it needs is not in reach. */
    public @Nullable ReplicaLink addressee(Replicas replicas) {
        return needsIndex() ? replicas.index() : replicas.source();
    }

    public boolean canBeAnsweredBy(ReplicaLink asked) {
        return asked.isServing();
    }

    /** Whether it holds a view open on the replica. */
    boolean isView() {
        return false;
    }

    /** Whether its client, if it has one, can take the next answer. */
    public boolean isReady() {
        return true;
    }

    public boolean isAbandoned() {
        return caller != null && !caller.isOpen();
    }

    public void onFresh(long position) {}

    public void onSessions(List<SessionRecord> records) {}

    public void onRanks(List<Ranking> given) {}

    public void onVerdict(FirmRequest.Verdict verdict) {}

    public void onRisk(AccountRisk risk) {}

    public void onTrips(List<Control> stored) {}

    public void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {}

    /** Precedes the state of an order that was asked for by its names. */
    public void onFirstId(Resolution resolution, ClientId firstId) {}

    public void onOrderState(OrderStateDecoder state, ByteReader openOrder) {}

    public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {}

    /** Follows the start, unless all the view's instruments are unrestricted. */
    public void onViewStatuses(List<InstrumentStatus> restricted) {}

    public void onViewPage(ViewPart part, boolean last, ByteReader orders) {}

    public final void finish() {
        Objects.requireNonNull(settler).accept(this, State.DONE);
    }

    public final void retryLater() {
        Objects.requireNonNull(settler).accept(this, State.QUEUED);
    }
}
