package halyard.fix.orders;

import halyard.fix.session.SessionContext;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import halyard.fix.wire.Values;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.Permissions;
import halyard.gateway.session.ChainRoots;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.venue.Firm;
import halyard.venue.Instrument;

/**
 * Reads a client's request. It throws {@link Malformed} or {@link Invalid} for one that must not be sent on, unless its
 * refusal could be about an order that exists. That one is returned with a {@link Request#flaw}.
 */
final class RequestReader {

    private static final int[] REQUIRED = {Tag.CL_ORD_ID, Tag.ACCOUNT, Tag.SYMBOL};

    static final String ID_RULE = " must be 1 to 36 printable ASCII characters";

    private final SessionContext context;

    RequestReader(SessionContext context) {
        this.context = context;
    }

    static boolean isResubmission(Message message) {
        return Fields.flag(message, Tag.POSS_DUP_FLAG) || Fields.flag(message, Tag.POSS_RESEND);
    }

    Request read(Message message, long number, Deadline deadline) {
        Request request = Request.of(message, number, deadline);
        if (request.type == MsgType.MASS_CANCEL) {
            request.massCancel = readMassCancel(message, request.action);
            return request;
        }
        for (int tag : REQUIRED) {
            Fields.required(message, tag);
        }
        boolean amends = Echo.amends(request.type);
        if (amends) {
            Fields.required(message, Tag.ORIG_CL_ORD_ID);
        }
        Action action = request.action;
        if (!amends || Fields.has(message, Tag.SIDE)) {
            action.side = readSide(message);
        }
        request.resubmission = isResubmission(message);
        action.account = readAccount(message);
        Instrument instrument = readInstrument(message);
        action.instrument = instrument.id();
        if (request.type == MsgType.STATUS_REQUEST) {
            readClOrdId(message, action.clientId);
            request.namedId = action.clientId;
            if (Fields.has(message, Tag.ORD_STATUS_REQ_ID)) {
                request.statusRequestId =
                        Fields.required(message, Tag.ORD_STATUS_REQ_ID).toString();
            }
            return request;
        }
        try {
            if (amends) {
                readAmendment(message, request, instrument);
            } else {
                readClOrdId(message, action.clientId);
                readTerms(message, action, instrument);
            }
        } catch (Invalid e) {
            request.flaw = new Request.Flaw(e, Echo.of(message));
            action.quantity = ChainRoots.FLAWED_QUANTITY;
        }
        return request;
    }

    /** Reads the IDs and their scope, whatever else is wrong. An ID that is bad is left empty. */
    void readNames(Message message, Action action) {
        readIdOrClear(message, Tag.CL_ORD_ID, action.clientId);
        if (action.hasRef()) {
            readIdOrClear(message, referenceTagOf(message), action.refId);
        }
        action.account = ChainRoots.ANY_SCOPE;
        try {
            action.account = readAccount(message);
            action.instrument = readInstrument(message).id();
        } catch (Invalid | Malformed e) {
            action.instrument = ChainRoots.ANY_SCOPE;
            readUnheardScope(message, action);
        }
    }

    /** For a new order that is shed, so that its resend can be told from another order. */
    void readTermsIfSound(Message message, Action order) {
        try {
            order.side = readSide(message);
            readTerms(message, order, readInstrument(message));
        } catch (Invalid | Malformed e) {
            order.quantity = ChainRoots.FLAWED_QUANTITY;
        }
    }

    private static Side readSide(Message message) {
        return Fields.oneOf(message, Tag.SIDE, "12") == '1' ? Side.BUY : Side.SELL;
    }

    private void readTerms(Message message, Action order, Instrument instrument) {
        OrderFields.readOrder(
                message,
                order,
                instrument,
                context.core().shardOf(instrument.id()).marketMicros());
    }

    /** The account or the symbol may be right, and news to this gateway. */
    private static void readUnheardScope(Message message, Action action) {
        Value symbol = message.valueOf(Tag.SYMBOL);
        if (symbol == null || symbol.length() == 0) {
            return;
        }
        int instrument = Instruments.unheardId(symbol.toString());
        Value given = message.valueOf(Tag.ACCOUNT);
        long account = given == null || given.length() == 0 ? 0 : Fields.numberOrNegative(given);
        if (account > 0 && account <= Integer.MAX_VALUE) {
            action.account = (int) account;
            action.instrument = instrument;
        }
    }

    private static int referenceTagOf(Message amendment) {
        return Fields.has(amendment, Tag.FIRST_CL_ORD_ID) ? Tag.FIRST_CL_ORD_ID : Tag.ORIG_CL_ORD_ID;
    }

    private static void readIdOrClear(Message message, int tag, ClientId id) {
        try {
            if (!Fields.readId(message, tag, id)) {
                id.clear();
            }
        } catch (Malformed e) {
            id.clear();
        }
    }

    private MassCancel readMassCancel(Message message, Action action) {
        boolean one = Fields.oneOf(message, Tag.MASS_CANCEL_REQUEST_TYPE, "17") == Values.ONE_INSTRUMENT;
        readClOrdId(message, action.clientId);
        if (!one
                && Fields.has(message, Tag.SYMBOL)
                && !Fields.required(message, Tag.SYMBOL).contentEquals("[N/A]")) {
            throw new Invalid(Invalid.OTHER, "MassCancelRequestType 7 (all) takes no Symbol; 1 does");
        }
        action.instrument = one ? readInstrument(message).id() : 0;
        boolean namesSession = Fields.has(message, Tag.ORDER_SESSION);
        if (Fields.has(message, Tag.ACCOUNT)) {
            if (namesSession) {
                throw new Invalid(Invalid.OTHER, "a mass cancel takes Account or OrderSession, not both");
            }
            return MassCancel.ofAccount(readAccount(message), action.instrument, action.clientId);
        }
        long session = namesSession
                ? Fields.number(message, Tag.ORDER_SESSION)
                : context.logon().session();
        if (session > SessionKey.MAX_NUMBER) {
            throw new Invalid(Invalid.OTHER, "OrderSession must be 1 to 65535, or 0 for the whole firm");
        }
        return session == 0
                ? MassCancel.ofFirm(action.instrument, action.clientId)
                : MassCancel.ofSession((int) session, action.instrument, action.clientId);
    }

    int readAccount(Message message) {
        long account = Fields.numberOrNegative(Fields.required(message, Tag.ACCOUNT));
        Firm firm = context.login().firm();
        if (account > Integer.MAX_VALUE || !firm.owns((int) account)) {
            throw new Invalid(
                    Invalid.UNKNOWN_ACCOUNT,
                    Permissions.NOT_OWNED,
                    context.core().names.ofAccount(firm.id(), account));
        }
        return (int) account;
    }

    Instrument readInstrument(Message message) {
        return instrumentOf(Fields.required(message, Tag.SYMBOL).toString());
    }

    Instrument instrumentOf(String symbol) {
        Instrument instrument = context.core().instruments().bySymbol(symbol);
        if (instrument == null) {
            throw new Invalid(
                    Invalid.UNKNOWN_SYMBOL,
                    Permissions.NOT_LISTED,
                    context.core().names.ofSymbol(symbol));
        }
        return instrument;
    }

    static void readClOrdId(Message message, ClientId id) {
        if (!Fields.readId(message, Tag.CL_ORD_ID, id)) {
            throw new Invalid(Invalid.OTHER, "ClOrdID" + ID_RULE);
        }
    }

    private void readAmendment(Message message, Request request, Instrument instrument) {
        Action action = request.action;
        var namedId = new ClientId();
        request.namedId = namedId;
        int referenceTag = referenceTagOf(message);
        boolean namesAnId = Fields.readId(message, referenceTag, namedId);
        action.kind = ActionKind.CANCEL;
        action.refId.set(namedId);
        readClOrdId(message, action.clientId);
        if (!namesAnId) {
            throw new Invalid(
                    Invalid.OTHER, (referenceTag == Tag.ORIG_CL_ORD_ID ? "OrigClOrdID" : "FirstClOrdID") + ID_RULE);
        }
        if (request.type == MsgType.REPLACE) {
            request.terms = OrderFields.readReplace(message, action, instrument);
        } else if (Fields.has(message, Tag.REDUCE_QTY)) {
            action.kind = ActionKind.REDUCE;
            action.quantity = OrderFields.steps(message, Tag.REDUCE_QTY, "ReduceQty", instrument.lot());
        }
        OrderFields.requireWellFormed(action);
    }
}
