package halyard.simulator.text;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.simulator.text.Request.Flaw;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** Writes a request as docs/fix.md describes it. */
final class FixRequests {
    private static final int MIN_QTY = 110;

    private static final DateTimeFormatter TIMESTAMP =
            DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private FixRequests() {}

    static char codeOf(Side side) {
        return side == Side.BUY ? '1' : '2';
    }

    static FixMessage of(Request request) {
        Action action = request.action;
        if (request.isQuestion) {
            return FixMessage.of(MsgType.STATUS_REQUEST)
                    .put(Tag.CL_ORD_ID, request.namedId)
                    .put(Tag.ORD_STATUS_REQ_ID, request.id)
                    .put(Tag.ACCOUNT, action.account)
                    .put(Tag.SYMBOL, TextVenue.symbolOf(action.instrument))
                    .put(Tag.SIDE, codeOf(action.side));
        }
        char type = switch (action.kind) {
            case NEW -> MsgType.NEW_ORDER;
            case CANCEL, REDUCE -> MsgType.CANCEL;
            case REPLACE -> MsgType.REPLACE;
        };
        FixMessage message = FixMessage.of(type)
                .putFlag(Tag.POSS_RESEND, request.isResubmission)
                .put(Tag.CL_ORD_ID, request.id)
                .put(Tag.ACCOUNT, action.account)
                .put(Tag.SYMBOL, TextVenue.symbolOf(action.instrument));
        if (action.hasRef()) {
            message.put(Tag.ORIG_CL_ORD_ID, request.namedId);
        } else {
            putTerms(message, action);
        }
        if (action.hasQuantity()) {
            message.put(action.kind == ActionKind.REDUCE ? Tag.REDUCE_QTY : Tag.ORDER_QTY, request.quantityText());
        }
        if (action.hasPrice()) {
            int plain = action.price == Action.MARKET_PRICE ? 1 : 2;
            message.put(Tag.ORD_TYPE, action.terms().hasStop() ? plain + 2 : plain)
                    .put(Tag.PRICE, action.price);
        }
        if (action.terms().hasStop()) {
            message.put(Tag.STOP_PX, action.terms().stopPrice);
        }
        return request.flaw == Flaw.UNKNOWN_FIELD ? message.put(MIN_QTY, 1) : message;
    }

    private static void putTerms(FixMessage message, Action order) {
        OrderTerms terms = order.terms();
        message.put(Tag.SIDE, codeOf(order.side))
                .put(
                        Tag.TIME_IN_FORCE,
                        switch (order.timeInForce) {
                            case DAY, DAY_POST -> 0;
                            case GTC, POST -> terms.expiresMicros == OrderTerms.NEVER ? 1 : 6;
                            case IOC -> 3;
                            case FOK -> 4;
                        });
        if (terms.expiresMicros != OrderTerms.NEVER) {
            message.put(Tag.EXPIRE_TIME, TIMESTAMP.format(Instant.ofEpochMilli(terms.expiresMicros / 1000)));
        }
        if (terms.peak != OrderTerms.NO_PEAK) {
            message.put(Tag.MAX_FLOOR, terms.peak);
        }
        if (terms.selfTrade != SelfTradeMode.CANCEL_INCOMING) {
            message.put(Tag.SELF_TRADE_MODE, terms.selfTrade.ordinal() + 1);
        }
        if (order.timeInForce.isPostOnly()) {
            message.put(Tag.EXEC_INST, 6);
        }
    }
}
