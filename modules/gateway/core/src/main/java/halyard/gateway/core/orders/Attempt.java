package halyard.gateway.core.orders;

import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.gateway.core.uplink.Submission;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One action that a client is waiting for. Pooled by {@link AttemptTable}. */
public final class Attempt extends Submission {
    /** In place of an epoch: not sent, and waiting in the {@link Backlog}. */
    static final int HELD = -1;

    /** In place of an epoch: not sent, or sent in vain, and waiting for a {@link Handover} to end. */
    static final int PARKED = -2;

    /** In place of an epoch: not sent, and waiting in the {@link SessionOrderQueue} or the {@link NameWaits}. */
    static final int IN_LINE = -3;

    static final long NOT_SEQUENCED = Long.MAX_VALUE;

    /** Null while the attempt is in the pool. */
    @Nullable
    Session session;

    /** Only of a text client's action. */
    @Nullable
    RequestNote note;

    long request;
    long arrivedNs;

    /** On the loop's own clock, for the meters. */
    long receivedNs;
    /** The last earlier epoch that this cancel went to, while the stream may still show it there. Otherwise 0. */
    int doubtfulEpoch;
    /** It can only have been sequenced past this position. {@link #NOT_SEQUENCED} if it can't have been. */
    long sentAfter;

    /** The link of its latest sending, until the primary has said whether it appended that. */
    @Nullable
    ReplicaLink wordFrom;

    int wordGeneration;

    /** How often the ID that it names has been looked up. */
    int linksFollowed;

    /** Its place among its shard's attempts and mass cancels. */
    long turn;
    /** Why it was only looked up. */
    RejectCause lookupCause = RejectCause.OVERLOAD;

    // For the Backlog.
    Lane.@Nullable Line line;

    @Nullable
    Attempt ahead;

    @Nullable
    Attempt behind;

    long queuedAs;
    boolean isHeldCancel;

    // For the AttemptTable.

    @Nullable
    Attempt older;

    @Nullable
    Attempt newer;

    /** The low bits of its number are always its slot. */
    Attempt(int slot) {
        number = slot;
    }

    Session owner() {
        return Objects.requireNonNull(session);
    }

    boolean isFor(Action other) {
        return action.session == other.session
                && action.account == other.account
                && action.instrument == other.instrument
                && action.clientId.equals(other.clientId);
    }
}
