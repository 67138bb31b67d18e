package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Values;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.MassCancelResult;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.venue.Instrument;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Writes the messages that tell of something sequenced. */
public final class ReportWriter {
    // Values of ExecType.
    static final char NEW = '0';
    static final char CANCELLED = '4';
    static final char REPLACED = '5';
    public static final char REJECTED = '8';
    static final char EXPIRED = 'C';
    static final char RESTATED = 'D';
    static final char TRADE = 'F';
    static final char TRADE_CANCEL = 'H';
    public static final char STATUS = 'I';

    public static final String NO_ORDER = "NONE";

    private static final String NO_AVERAGE = "AvgPx is unknown";

    // Values of ExecRestatementReason.
    private static final int PARTIAL_DECLINE = 5;
    private static final int BY_THE_MARKET = 8;
    /** A value of QuoteStatus. */
    private static final int REMOVED_FROM_MARKET = 6;
    // Values of CxlRejReason.
    private static final int TOO_LATE_TO_CANCEL = 0;
    private static final int UNKNOWN_ORDER = 1;
    private static final int BY_A_RULE = 2;
    private static final int OTHER = 99;

    /** How the next reports go out. */
    public enum Delivery {
        FIRST,
        /** In the stream's order, but perhaps not for the first time. */
        REPLAY,
        /** Outside the stream, in answer to an ID that was sent again. */
        REPEAT
    }

    public Delivery delivery = Delivery.FIRST;

    private final SessionContext context;
    private final Sender sender;
    private final StringBuilder idText;

    public ReportWriter(SessionContext context) {
        this.context = context;
        sender = context.sender();
        idText = context.thread().idText;
    }

    static char sideCode(Side side) {
        return side == Side.BUY ? '1' : '2';
    }

    /** FIX would have 0, but a client drops every report with an ExecID that it has had. */
    public static String newStatusExecId(SessionContext context) {
        RandomGenerator random = context.loop().random();
        return "S-" + new UUID(random.nextLong(), random.nextLong());
    }

    void ack(EventReader event, Order order, char type, @Nullable ClientId previousId) {
        ClientId id = event.action.isByVenue() ? order.latestId : event.action.clientId;
        Draft out = execution(order, type, execId(event), id, "");
        if (previousId != null) {
            out.put(Tag.ORIG_CL_ORD_ID, previousId);
        }
        if (type == REJECTED) {
            out.put(Tag.ORD_REJ_REASON, Outcomes.rejectReason(event.result.outcome))
                    .put(Tag.TEXT, Outcomes.explain(event.result.outcome));
        }
        if (type == RESTATED) {
            out.put(Tag.EXEC_RESTATEMENT_REASON, BY_THE_MARKET).putChar(Tag.WORKING_INDICATOR, 'Y');
        } else if (event.action.isByVenue()) {
            out.put(Tag.CANCEL_CAUSE, event.cancelCause.name());
        }
        putOutcome(out, event);
        send(out, event, event.action.session, event.reportNumber);
    }

    void fill(EventReader event, Order order, OwnFill own) {
        Instrument instrument = context.instrument(order.name.instrument);
        CharSequence execId = execId(event).append(own.maker ? "-M" : "-T").append(own.index);
        Draft out = execution(order, TRADE, execId, order.latestId, "")
                .put(Tag.LAST_QTY, instrument.lot(), event.fill.quantity)
                .put(Tag.LAST_PX, instrument.tick(), event.fill.price);
        // FIX 4.4 has no value for an auction.
        if (event.stepKind != StepKind.UNCROSS) {
            out.put(Tag.LAST_LIQUIDITY_IND, own.maker ? 1 : 2);
        }
        out.put(Tag.FILL_INDEX, own.index);
        send(out, event, own.session, own.reportNumber);
    }

    /** It is no report of the venue's own, whose ack has said so already, and so has no number. */
    void restCancelled(EventReader event, Order order) {
        Draft out = execution(
                        order,
                        CANCELLED,
                        execId(event).append("-C"),
                        order.latestId,
                        Outcomes.explain(event.result.outcome))
                .put(Tag.OUTCOME, event.result.outcome.name());
        send(out, event, event.action.session, 0);
    }

    /** An incoming order has lost a part to self-trade prevention, before the fill with this index. Like a cancelled rest, it has no number. */
    void decremented(EventReader event, Order order, int index) {
        Draft out = execution(order, RESTATED, execId(event).append("-D").append(index), order.latestId, "");
        send(out.put(Tag.EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE), event, event.action.session, 0);
    }

    void cut(EventReader event, Order order) {
        Draft out = execution(
                order,
                order.open > 0 ? RESTATED : CANCELLED,
                execId(event).append("-X").append(order.id),
                order.latestId,
                "");
        if (order.open > 0) {
            out.put(Tag.EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE);
        } else {
            out.put(Tag.CANCEL_CAUSE, event.cutCause().name());
        }
        send(out, event, event.cut.order.session, event.reportNumber);
    }

    void bust(EventReader event, Order order, OwnFill own) {
        MarketControl.Bust trade = event.bust();
        Instrument instrument = context.instrument(trade.instrument());
        String party = own.maker ? "-M" : "-T";
        String text = order.status == Order.CALCULATED ? "the order's quantities are unknown" : "";
        Draft out = execution(order, TRADE_CANCEL, execId(event).append(party), order.latestId, text)
                .put(
                        Tag.EXEC_REF_ID,
                        execId(trade.instrument(), trade.epoch(), trade.sequence())
                                .append(party)
                                .append(trade.index()))
                .put(Tag.LAST_QTY, instrument.lot(), trade.quantity())
                .put(Tag.LAST_PX, instrument.tick(), trade.price());
        send(out, event, own.session, own.reportNumber);
    }

    void restatedByBust(EventReader event, Order order, OwnFill own) {
        CharSequence execId = execId(event).append(own.maker ? "-M-D" : "-T-D");
        Draft out = execution(order, RESTATED, execId, order.latestId, "");
        send(out.put(Tag.EXEC_RESTATEMENT_REASON, BY_THE_MARKET), event, own.session, 0);
    }

    /** Follows the report of a side that protection has cancelled. */
    void quoteRemoved(Order side) {
        if (!context.logon().dropCopy()) {
            begin(MsgType.MASS_QUOTE_ACK)
                    .put(Tag.QUOTE_ID, side.latestId)
                    .put(Tag.QUOTE_STATUS, REMOVED_FROM_MARKET)
                    .put(Tag.ACCOUNT, side.name.account)
                    .put(
                            Tag.ORDER_SYMBOL,
                            context.instrument(side.name.instrument).symbol());
            sender.send();
        }
    }

    /** {@code order} is the one that had ended by then or, if it stayed open, may give a later status. */
    void refusedAmendment(EventReader event, @Nullable Order order) {
        Action action = event.action;
        Result result = event.result;
        boolean stays = result.openQuantity > 0;
        long id = order == null ? result.orderId : order.id;
        char status = order != null
                ? order.status
                : !stays ? Order.REJECTED : result.filledQuantity == 0 ? Order.NEW : Order.PARTLY_FILLED;
        ClientId acceptedId = order != null && !stays
                ? order.latestId
                : result.trail.latestId.isEmpty() ? action.refId : result.trail.latestId;
        int reason = !stays
                ? (order == null ? UNKNOWN_ORDER : TOO_LATE_TO_CANCEL)
                : result.outcome == Outcome.REFUSED_RISK ? BY_A_RULE : OTHER;
        String text = reason == UNKNOWN_ORDER
                ? Outcomes.explainUnknownOrder(result.outcome)
                : Outcomes.explain(result.outcome);
        Instrument instrument = context.instrument(action.instrument);
        Draft out = begin(MsgType.CANCEL_REJECT)
                .put(Tag.ORDER_ID, orderId(action.instrument, id))
                .put(Tag.CL_ORD_ID, action.clientId)
                .put(Tag.ORIG_CL_ORD_ID, acceptedId)
                .putChar(Tag.ORD_STATUS, status)
                .put(Tag.ACCOUNT, action.account)
                .put(Tag.ORDER_SYMBOL, instrument.symbol())
                .put(Tag.CXL_REJ_RESPONSE_TO, action.kind == ActionKind.REPLACE ? 2 : 1)
                .put(Tag.CXL_REJ_REASON, reason)
                .put(Tag.TEXT, text)
                .put(Tag.FIRST_CL_ORD_ID, action.refId);
        if (stays) {
            out.put(Tag.ORDER_LEAVES_QTY, instrument.lot(), event.result.openQuantity)
                    .put(Tag.ORDER_CUM_QTY, instrument.lot(), event.result.filledQuantity);
        }
        putOutcome(out, event);
        send(out, event, action.session, event.reportNumber);
    }

    public void status(ClientId askedId, @Nullable String requestId, Order order, long position) {
        delivery = Delivery.FIRST;
        Draft out =
                execution(order, STATUS, newStatusExecId(context), askedId, "").put(Tag.POSITION, position);
        if (order.id == 0) {
            out.put(Tag.ORD_REJ_REASON, Outcomes.UNKNOWN_ORDER)
                    .put(Tag.TEXT, "this account and symbol have no order with this ID");
        }
        if (requestId != null) {
            out.put(Tag.ORD_STATUS_REQ_ID, requestId);
        }
        sender.send();
    }

    public void massCancelled(ClientId id, int instrument, MassCancelResult result) {
        char scope = instrument == 0 ? Values.ALL_INSTRUMENTS : Values.ONE_INSTRUMENT;
        MassCancelResult.Shard first = result.shards().get(0);
        delivery = result.repeat() ? Delivery.REPEAT : Delivery.FIRST;
        Draft out = begin(MsgType.MASS_CANCEL_REPORT)
                .put(Tag.ORDER_ID, "M" + first.shard() + "-" + first.start())
                .put(Tag.CL_ORD_ID, id)
                .putChar(Tag.MASS_CANCEL_REQUEST_TYPE, scope)
                .putChar(Tag.MASS_CANCEL_RESPONSE, scope)
                .put(Tag.TOTAL_AFFECTED_ORDERS, result.cancelled());
        if (instrument != 0) {
            out.put(Tag.SYMBOL, context.instrument(instrument).symbol());
        }
        sender.send();
    }

    private Draft execution(Order order, char type, CharSequence execId, ClientId id, String text) {
        Instrument instrument = context.instrument(order.name.instrument);
        Draft out = begin(MsgType.EXECUTION_REPORT)
                .put(Tag.EXEC_ID, execId)
                .put(Tag.ORDER_ID, orderId(instrument.id(), order.id))
                .put(Tag.CL_ORD_ID, id)
                .putChar(Tag.EXEC_TYPE, type)
                .putChar(Tag.ORD_STATUS, order.status)
                .put(Tag.ACCOUNT, order.name.account)
                .put(Tag.SYMBOL, instrument.symbol())
                .putChar(Tag.SIDE, sideCode(order.side));
        if (order.quantity != Order.UNKNOWN) {
            out.put(Tag.ORDER_QTY, instrument.lot(), order.quantity);
        }
        boolean isStop = order.terms.hasStop();
        if (order.price == Action.MARKET_PRICE) {
            out.putChar(Tag.ORD_TYPE, isStop ? Values.STOP : Values.MARKET);
        } else if (order.price != Order.UNKNOWN) {
            out.putChar(Tag.ORD_TYPE, isStop ? Values.STOP_LIMIT : Values.LIMIT)
                    .put(Tag.PRICE, instrument.tick(), order.price);
        }
        putTerms(out, order, instrument);
        if (!order.hasAveragePrice()) {
            // FIX 4.4 requires the field, and an engine that validates would drop the report without it.
            out.put(Tag.TEXT, text.isEmpty() ? NO_AVERAGE : text + "; " + NO_AVERAGE);
        } else if (!text.isEmpty()) {
            out.put(Tag.TEXT, text);
        }
        out.put(Tag.LEAVES_QTY, instrument.lot(), order.open).put(Tag.CUM_QTY, instrument.lot(), order.filled);
        return order.putAveragePrice(out, instrument.tick()).put(Tag.FIRST_CL_ORD_ID, order.name.id);
    }

    private static void putTerms(Draft out, Order order, Instrument instrument) {
        OrderTerms terms = order.terms;
        if (terms.hasStop()) {
            out.put(Tag.STOP_PX, instrument.tick(), terms.stopPrice).putChar(Tag.WORKING_INDICATOR, 'N');
        }
        if (terms.peak != OrderTerms.NO_PEAK) {
            out.put(Tag.MAX_FLOOR, instrument.lot(), terms.peak);
        }
        if (terms.expiresMicros != OrderTerms.NEVER) {
            out.putChar(Tag.TIME_IN_FORCE, Values.GOOD_TILL_DATE).putTime(Tag.EXPIRE_TIME, terms.expiresMicros);
        }
        if (terms.selfTrade != SelfTradeMode.CANCEL_INCOMING) {
            out.put(Tag.SELF_TRADE_MODE, terms.selfTrade.ordinal() + 1);
        }
    }

    private Draft begin(char type) {
        return sender.begin(type).putFlag(Tag.POSS_RESEND, delivery != Delivery.FIRST);
    }

    private void send(Draft out, EventReader event, int session, long reportNumber) {
        out.putTime(Tag.TRANSACT_TIME, event.timeMicros)
                .put(Tag.TIME_MICROS, event.timeMicros)
                .put(Tag.EPOCH, event.epoch)
                .put(Tag.SEQUENCE, event.result.sequence)
                .put(Tag.POSITION, event.position);
        if (reportNumber > 0 && delivery != Delivery.REPEAT) {
            out.put(Tag.REPORT_NUMBER, reportNumber);
        }
        if (context.logon().dropCopy()) {
            out.put(Tag.ORDER_SESSION, SessionKey.number(session));
        }
        sender.send();
    }

    private void putOutcome(Draft out, EventReader event) {
        out.put(Tag.ACTION_KIND, event.action.kind.name()).put(Tag.OUTCOME, event.result.outcome.name());
        if (event.result.fillCount > 0) {
            out.put(Tag.FILL_COUNT, event.result.fillCount);
        }
    }

    /** The epoch keeps it unique even when an operator's override gives sequence numbers out again. */
    private StringBuilder execId(EventReader event) {
        return execId(event.action.instrument, event.epoch, event.result.sequence);
    }

    private StringBuilder execId(int instrument, int epoch, long sequence) {
        idText.setLength(0);
        return idText.append(instrument).append('-').append(epoch).append('-').append(sequence);
    }

    private CharSequence orderId(int instrument, long id) {
        idText.setLength(0);
        return orderId(idText, instrument, id);
    }

    public static CharSequence orderId(StringBuilder text, int instrument, long id) {
        return id == 0 ? NO_ORDER : text.append(instrument).append('-').append(id);
    }
}
