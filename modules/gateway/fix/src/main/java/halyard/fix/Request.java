package halyard.fix;

import halyard.fix.wire.MsgType;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's message, from when it is read until it is answered. */
final class Request {
    record Flaw(Refusals.Invalid problem, Echo echo) {}

    /** Its MsgSeqNum, which is also its name in the core. */
    final long number;

    final char type;
    /** For a status request, the client ID is the one asked about. {@code refId} becomes the order's first ID. */
    final Action action = new Action();

    /** The ID by which it names an order: any of that order's chain. */
    @Nullable
    ClientId namedId;

    @Nullable
    String statusRequestId;

    @Nullable
    MassCancel massCancel;

    /** Set if it is invalid, though its account and instrument are known. Either of its IDs may then be empty. */
    @Nullable
    Flaw flaw;

    /** Earlier requests with one of its IDs, where either is invalid. Each one's answer decides the other's. */
    List<Request> after = List.of();

    boolean resubmission;
    long arrivedNs;
    /** On the loop's own clock. */
    long expiresNs;

    /** The unanswered request whose ID it names, and whose order is therefore its own. */
    @Nullable
    Request follows;

    /** The next older unanswered request with the same ID. */
    @Nullable
    Request twin;

    /** An unanswered request that has the ID that this one names, but under another account or symbol. */
    @Nullable
    Request perhapsMeant;

    OpenIds.@Nullable Entry<Request> byId;

    boolean awaitsLookup;
    boolean missing;

    @Nullable
    RejectCause failure;

    Request(long number, char type) {
        this.number = number;
        this.type = type;
    }

    /** Whether an ack answers it. */
    boolean isAction() {
        return type != MsgType.STATUS_REQUEST && type != MsgType.MASS_CANCEL;
    }

    boolean isCancel() {
        return isAction() && action.kind == ActionKind.CANCEL;
    }

    /** The ID of its order's NewOrderSingle. */
    ClientId firstId() {
        return namedId == null ? action.clientId : action.refId;
    }
}
