package halyard.fix.orders;

import halyard.fix.reports.Order;
import halyard.fix.reports.ReportWriter;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Header;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the answers to requests that were not sequenced. */
public final class Refusals {

    static final int RETRY_AFTER_MS = 20;
    static final String IN_DOUBT = "IN_DOUBT";

    // Values of BusinessRejectReason.
    private static final int BUSINESS_OTHER = 0;
    public static final int UNSUPPORTED_TYPE = 3;
    private static final int NOT_AVAILABLE = 4;

    private final SessionContext context;
    private final Sender sender;

    Refusals(SessionContext context) {
        this.context = context;
        sender = context.sender();
    }

    public void malformed(Message message, long number, Malformed problem) {
        Draft out = Header.routeBack(message, sender.begin(MsgType.REJECT)).put(Tag.REF_SEQ_NUM, number);
        if (problem.tag != Malformed.NO_TAG) {
            out.put(Tag.REF_TAG_ID, problem.tag);
        }
        if (message.valueAt(0).length() > 0) {
            out.put(Tag.REF_MSG_TYPE, message.valueAt(0));
        }
        out.put(Tag.SESSION_REJECT_REASON, problem.reason).put(Tag.TEXT, problem.text);
        sender.send();
    }

    void unsupported(Message message, long number, String reason) {
        CharSequence type = Fields.required(message, Tag.MSG_TYPE);
        if (!MsgType.isDefined(type)) {
            throw new Malformed(Tag.MSG_TYPE, Malformed.INVALID_TYPE, "is no MsgType of FIX 4.4");
        }
        Header.routeBack(message, sender.begin(MsgType.BUSINESS_REJECT))
                .put(Tag.REF_SEQ_NUM, number)
                .put(Tag.REF_MSG_TYPE, type)
                .put(Tag.BUSINESS_REJECT_REASON, UNSUPPORTED_TYPE)
                .put(Tag.TEXT, reason);
        sender.send();
    }

    /** The message has the fields that its type requires. What sends the answer doesn't need it any more. */
    Runnable prepareInvalid(Message message, long number, Invalid problem) {
        char type = MsgType.of(message);
        if (MsgType.isOfQuotes(type) || type == MsgType.RISK_CHANGE || type == MsgType.RISK_REQUEST) {
            String id = idOf(message);
            return () -> invalidWithNoStatus(number, type, id, problem.text);
        }
        // A corrected order may have taken its ID since, or the firm may have lost its account.
        boolean mayHaveBeenTaken =
                RequestReader.isResubmission(message) || context.logon().follows(number, type);
        boolean namesAnOrder =
                Echo.amends(type) || type == MsgType.STATUS_REQUEST || (type == MsgType.NEW_ORDER && mayHaveBeenTaken);
        if (namesAnOrder && (problem.reason == Invalid.UNKNOWN_SYMBOL || problem.reason == Invalid.UNKNOWN_ACCOUNT)) {
            // The order that was meant can't be found and may be live, and only this answer needs no OrdStatus.
            String id = idOf(message);
            return () -> invalidWithNoStatus(number, type, id, problem.text);
        }
        Supplier<Draft> begin;
        if (type == MsgType.MASS_CANCEL) {
            String id = idOf(message);
            String scope =
                    Fields.required(message, Tag.MASS_CANCEL_REQUEST_TYPE).toString();
            begin = () -> invalidMassCancel(id, scope, number, problem);
        } else {
            Echo echo = Echo.of(message);
            begin = () -> invalidAboutOrder(echo, number, problem, Order.REJECTED);
        }
        return () -> sendInvalid(begin.get().put(Tag.ORDER_ID, ReportWriter.NO_ORDER), number, problem);
    }

    /** For a request with a flaw. The status and the ID, or 0, are those of the order that it names. */
    void invalid(Request request, char status, long orderId) {
        Request.Flaw flaw = Objects.requireNonNull(request.flaw);
        Draft out = invalidAboutOrder(flaw.echo(), request.number, flaw.problem(), status)
                .put(Tag.ORDER_ID, ReportWriter.orderId(new StringBuilder(), request.action.instrument, orderId));
        sendInvalid(out, request.number, flaw.problem());
    }

    /** For what only the core could find wrong. */
    void invalid(Request request, String reason) {
        business(request, BUSINESS_OTHER).put(Tag.TEXT, reason);
        sender.send();
    }

    Consumer<RejectCause> prepareRetry(Message message, long number, String why) {
        char type = MsgType.of(message);
        String id = idOf(message);
        boolean resubmission = RequestReader.isResubmission(message);
        return cause -> {
            Draft out = business(number, type, NOT_AVAILABLE).put(Tag.BUSINESS_REJECT_REF_ID, id);
            if (resubmission && passesForLookup(type, cause)) {
                putDoubt(out, RETRY_AFTER_MS);
            } else {
                putReject(out, number, type, cause, RETRY_AFTER_MS, why);
            }
            sender.send();
        };
    }

    /** For a request that the core has not seen. */
    void turnAway(Request request, RejectCause cause) {
        if (request.resubmission && passesForLookup(request.type, cause)) {
            inDoubt(request);
        } else {
            retry(request, cause, RETRY_AFTER_MS, null);
        }
    }

    /** To a resubmission, blaming load would say that its ID has no outcome. */
    private static boolean passesForLookup(char type, RejectCause cause) {
        return cause == RejectCause.OVERLOAD
                && (type == MsgType.NEW_ORDER || Echo.amends(type) || MsgType.isOfQuotes(type));
    }

    void retry(Request request, RejectCause cause, int afterMs, @Nullable Site trySite) {
        if (request.reportAt != 0) {
            inDoubt(request); // Only the fetching of its first outcome has failed.
            return;
        }
        Draft out = business(request, NOT_AVAILABLE);
        putReject(out, request.number, request.type, cause, afterMs, "this attempt was not sequenced");
        if (trySite != null) {
            out.put(Tag.TRY_SITE, trySite.name());
        }
        sender.send();
    }

    /** For a request for reference data or trading status, which has an ID of its own in place of a ClOrdID. */
    void retryQuery(long number, char type, String id, RejectCause cause, @Nullable Site trySite) {
        Draft out = business(number, type, NOT_AVAILABLE)
                .put(Tag.BUSINESS_REJECT_REF_ID, id)
                .put(Tag.TEXT, "it can't be answered just now; send it again")
                .put(Tag.RETRY_CAUSE, cause.name())
                .put(Tag.RETRY_AFTER_MS, RETRY_AFTER_MS);
        if (trySite != null) {
            out.put(Tag.TRY_SITE, trySite.name());
        }
        sender.send();
    }

    void invalidWithNoStatus(long number, char type, CharSequence id, String problem) {
        business(number, type, BUSINESS_OTHER)
                .put(Tag.BUSINESS_REJECT_REF_ID, id)
                .put(Tag.TEXT, problem);
        sender.send();
    }

    void inDoubt(Request request) {
        putDoubt(business(request, NOT_AVAILABLE), 0);
        sender.send();
    }

    private static String idOf(Message message) {
        return Fields.required(message, MsgType.isOfQuotes(MsgType.of(message)) ? Tag.QUOTE_ID : Tag.CL_ORD_ID)
                .toString();
    }

    private void sendInvalid(Draft out, long number, Invalid problem) {
        out.put(Tag.TEXT, problem.text).put(Tag.REQUEST_SEQ_NUM, number);
        sender.send();
    }

    private Draft invalidMassCancel(String id, String scope, long number, Invalid problem) {
        return begin(MsgType.MASS_CANCEL_REPORT, number)
                .put(Tag.CL_ORD_ID, id)
                .put(Tag.MASS_CANCEL_REQUEST_TYPE, scope)
                .put(Tag.MASS_CANCEL_RESPONSE, 0)
                .put(Tag.MASS_CANCEL_REJECT_REASON, problem.reason == Invalid.UNKNOWN_SYMBOL ? 1 : 0);
    }

    private Draft invalidAboutOrder(Echo echo, long number, Invalid problem, char status) {
        char type = echo.type();
        Draft out;
        if (Echo.amends(type)) {
            out = begin(MsgType.CANCEL_REJECT, number)
                    .put(Tag.ORIG_CL_ORD_ID, echo.origClOrdId())
                    .put(Tag.ORDER_SYMBOL, echo.symbol())
                    .put(Tag.CXL_REJ_RESPONSE_TO, type == MsgType.CANCEL ? 1 : 2)
                    .put(Tag.CXL_REJ_REASON, Invalid.OTHER);
        } else {
            boolean query = type == MsgType.STATUS_REQUEST;
            out = begin(MsgType.EXECUTION_REPORT, number)
                    .put(Tag.EXEC_ID, query ? ReportWriter.newStatusExecId(context) : execIdOf(echo, number))
                    .putChar(Tag.EXEC_TYPE, query ? ReportWriter.STATUS : ReportWriter.REJECTED)
                    .put(Tag.ORD_REJ_REASON, problem.reason)
                    .put(Tag.SYMBOL, echo.symbol())
                    .put(Tag.SIDE, echo.side())
                    .put(Tag.LEAVES_QTY, 0)
                    .put(Tag.CUM_QTY, 0)
                    .put(Tag.AVG_PX, 0);
        }
        return out.putChar(Tag.ORD_STATUS, status)
                .put(Tag.CL_ORD_ID, echo.clOrdId())
                .put(Tag.ACCOUNT, echo.account());
    }

    /** Alike at every gateway, since the client may be asked for the request again. */
    private String execIdOf(Echo echo, long number) {
        String request = context.login().firm().id() + " " + context.logon().session() + " " + number + " " + echo;
        return "R-" + UUID.nameUUIDFromBytes(request.getBytes(StandardCharsets.UTF_8));
    }

    /** What was sent before this logon may have been sequenced, or may still be on its way over the old connection. */
    private void putReject(Draft out, long number, char type, RejectCause cause, int afterMs, String why) {
        if (context.logon().follows(number, type)) {
            putDoubt(out, afterMs);
        } else {
            putRetry(out, cause.name(), afterMs, why);
        }
    }

    private static void putDoubt(Draft out, int afterMs) {
        putRetry(out, IN_DOUBT, afterMs, "in doubt: a report may still come");
    }

    private static void putRetry(Draft out, String cause, int afterMs, String what) {
        out.put(Tag.TEXT, what + "; retry with same ClOrdID")
                .put(Tag.RETRY_CAUSE, cause)
                .put(Tag.RETRY_AFTER_MS, afterMs);
    }

    private Draft business(Request request, int reason) {
        Draft out = business(request.number, request.type, reason);
        return request.flaw == null
                ? out.put(Tag.BUSINESS_REJECT_REF_ID, request.action.clientId)
                : out.put(Tag.BUSINESS_REJECT_REF_ID, request.flaw.echo().clOrdId());
    }

    private Draft business(long number, char type, int reason) {
        return begin(MsgType.BUSINESS_REJECT, number)
                .put(Tag.REF_SEQ_NUM, number)
                .putType(Tag.REF_MSG_TYPE, type)
                .put(Tag.BUSINESS_REJECT_REASON, reason);
    }

    /** An earlier connection may have answered a message from before this logon. */
    private Draft begin(char type, long number) {
        return sender.begin(type)
                .putFlag(Tag.POSS_RESEND, number < context.logon().number());
    }
}
