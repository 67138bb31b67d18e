package halyard.fix.orders;

import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.gateway.base.Deadline;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's message, from when it is read until it is answered. */
final class Request {
    record Flaw(Invalid problem, Echo echo) {}

    /** Its MsgSeqNum, which is also its name in the core. */
    final long number;

    final char type;
    /** For a status request, the client ID is the one asked about. {@code refId} becomes the order's first ID, once that is known. */
    final Action action = new Action();

    /** The ID by which it names an order: any of that order's chain. */
    @Nullable
    ClientId namedId;

    @Nullable
    String statusRequestId;

    @Nullable
    MassCancel massCancel;

    @Nullable
    AccountRequest body;

    /** Of a replace, until they have been compared with its order's. */
    @Nullable
    Terms terms;

    /** Becomes its flaw when its turn comes. */
    @Nullable
    Flaw misfit;

    /** Set if it is invalid, though its account and instrument are known. Either of its IDs may then be empty. */
    @Nullable
    Flaw flaw;

    /** Earlier requests with one of its IDs, where either is invalid or this asks for a status. Their answers decide its own. */
    List<Request> after = List.of();

    boolean resubmission;
    long arrivedNs;
    final Deadline deadline;

    /** Null unless it names an order. */
    @Nullable
    Naming naming;

    /** For a cancel that has stepped aside: the unanswered request whose ID it names, which must go first. */
    @Nullable
    Request follows;

    /** The next older unanswered request with the same ID. */
    @Nullable
    Request twin;

    // Of the lookup of its own ID, if it is from before the logon.
    boolean awaitsLookup;
    boolean missing;

    /** It has left its line. */
    boolean released;

    /** Where its report lies in the stream, if it has been left to the replay. */
    long reportAt;

    @Nullable
    RejectCause failure;

    Request(long number, char type, Deadline deadline) {
        this.deadline = deadline;
        this.number = number;
        this.type = type;
    }

    /** Throws {@link Malformed} if the message has a tag that its type doesn't take. */
    static Request of(Message message, long number, Deadline deadline) {
        AllowedTags.check(message, MsgType.of(message));
        return new Request(number, MsgType.of(message), deadline);
    }

    Request asInvalid(Flaw found) {
        var invalid = new Request(number, type, deadline);
        invalid.action.set(action);
        invalid.namedId = namedId;
        invalid.naming = naming;
        invalid.flaw = found;
        return invalid;
    }

    /** Whether an ack answers it. */
    boolean isAction() {
        return type == MsgType.NEW_ORDER || Echo.amends(type);
    }

    boolean isCancel() {
        return isAction() && flaw == null && action.kind == ActionKind.CANCEL;
    }

    /** Whether it only needs its order's state: it asks for that, or is invalid and is refused with it. */
    boolean isQuestion() {
        return type == MsgType.STATUS_REQUEST || flaw != null;
    }

    boolean isUnresolved() {
        return awaitsLookup || terms != null;
    }

    /** The ID of its order's NewOrderSingle. */
    ClientId firstId() {
        return namedId == null ? action.clientId : action.refId;
    }
}
