package halyard.fix.orders;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Values;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import halyard.venue.Step;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Pattern;

/** Reads what an order or a replace asks for. It throws {@link Malformed} or {@link Invalid}. */
final class OrderFields {

    private static final Map<Character, CallKind> FOR_AN_AUCTION = Map.of('2', CallKind.OPENING, '7', CallKind.CLOSING);

    // What FIX doesn't allow gets a Reject. What only the venue doesn't allow is refused as an order.
    private static final String ORD_TYPES_OF_FIX = "123456789ABCDEFGHIJKLMP";
    private static final Pattern DECIMAL_OF_FIX = Pattern.compile("-?(\\d+(\\.\\d*)?|\\.\\d+)");

    private static final DateTimeFormatter DATE =
            DateTimeFormatter.ofPattern("uuuuMMdd").withResolverStyle(ResolverStyle.STRICT);
    private static final DateTimeFormatter TIMESTAMP = new DateTimeFormatterBuilder()
            .appendPattern("uuuuMMdd-HH:mm:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .toFormatter()
            .withResolverStyle(ResolverStyle.STRICT);

    private OrderFields() {}

    static void readOrder(Message message, Action action, Instrument instrument, long nowMicros) {
        Fields.oneOf(message, Tag.ORD_TYPE, ORD_TYPES_OF_FIX);
        char type = choice(message, Tag.ORD_TYPE, "1234", "OrdType must be 1 (market) or 2 (limit), or 3 or 4 (stop)");
        action.timeInForce = timeInForce(message);
        action.setTerms(readSizeAndTerms(message, type, action, instrument));
        requireWellFormed(action);
        String problem = action.hasTerms() ? action.terms().problem(action, nowMicros) : null;
        if (problem != null) {
            throw new Invalid(Invalid.OTHER, problem);
        }
    }

    static Terms readReplace(Message message, Action action, Instrument instrument) {
        action.kind = ActionKind.REPLACE;
        char type = choice(message, Tag.ORD_TYPE, "234", "a replace's OrdType must be 2 (limit), or 3 or 4 (stop)");
        TimeInForce asked = timeInForce(message);
        if (!asked.mayRest()) {
            throw Terms.problem();
        }
        OrderTerms stated = readSizeAndTerms(message, type, action, instrument);
        if (stated.hasStop()) {
            var changed = new OrderTerms();
            changed.stopPrice = stated.stopPrice;
            action.setTerms(changed);
        }
        return new Terms(
                Fields.has(message, Tag.SIDE) ? action.side : null,
                asked,
                Fields.has(message, Tag.TIME_IN_FORCE),
                Fields.has(message, Tag.SELF_TRADE_MODE),
                stated,
                message.frame());
    }

    private static OrderTerms readSizeAndTerms(Message message, char type, Action action, Instrument instrument) {
        boolean market = type == Values.MARKET || type == Values.STOP;
        action.quantity = steps(message, Tag.ORDER_QTY, "OrderQty", instrument.lot());
        if (market && isAboveZero(message, Tag.PRICE)) {
            throw new Invalid(Invalid.UNSUPPORTED_TERMS, "a market order takes no Price but 0");
        }
        action.price = market ? Action.MARKET_PRICE : steps(message, Tag.PRICE, "Price", instrument.tick());
        var terms = new OrderTerms();
        if (type == Values.STOP || type == Values.STOP_LIMIT) {
            terms.stopPrice = steps(message, Tag.STOP_PX, "StopPx", instrument.tick());
        } else if (isAboveZero(message, Tag.STOP_PX)) {
            throw new Invalid(Invalid.UNSUPPORTED_TERMS, "StopPx needs OrdType 3 (stop) or 4 (stop limit)");
        }
        if (Fields.has(message, Tag.MAX_FLOOR)) {
            terms.peak = steps(message, Tag.MAX_FLOOR, "MaxFloor", instrument.lot());
        }
        if (Fields.has(message, Tag.SELF_TRADE_MODE)) {
            terms.selfTrade = SelfTradeMode.values()[
                    choice(message, Tag.SELF_TRADE_MODE, "1234", "SelfTradeMode must be 1 to 4") - '1'];
        }
        char life = Fields.has(message, Tag.TIME_IN_FORCE)
                ? Fields.required(message, Tag.TIME_IN_FORCE).charAt(0)
                : '1';
        terms.auctionKind = FOR_AN_AUCTION.get(life);
        terms.auctionOnly = terms.auctionKind != null;
        terms.expiresMicros = expiry(message, life == Values.GOOD_TILL_DATE);
        return terms;
    }

    private static long expiry(Message message, boolean isDue) {
        boolean hasTime = Fields.has(message, Tag.EXPIRE_TIME);
        boolean hasDate = Fields.has(message, Tag.EXPIRE_DATE);
        if (isDue ? hasTime == hasDate : hasTime || hasDate) {
            throw new Invalid(Invalid.UNSUPPORTED_TERMS, "TimeInForce 6 goes with either ExpireTime or ExpireDate");
        }
        if (!isDue) {
            return OrderTerms.NEVER;
        }
        int tag = hasTime ? Tag.EXPIRE_TIME : Tag.EXPIRE_DATE;
        String text = Fields.required(message, tag).toString();
        try {
            LocalDateTime end = hasTime
                    ? LocalDateTime.parse(text, TIMESTAMP)
                    : LocalDate.parse(text, DATE).plusDays(1).atStartOfDay();
            return ChronoUnit.MICROS.between(LocalDate.EPOCH.atStartOfDay(), end);
        } catch (DateTimeException | ArithmeticException e) {
            throw new Malformed(tag, Malformed.WRONG_FORMAT, "must be like 20270105" + (hasTime ? "-16:30:00" : ""));
        }
    }

    private static boolean isAboveZero(Message message, int tag) {
        return Fields.has(message, tag)
                && !Fields.required(message, tag).toString().matches("0+(\\.0*)?");
    }

    private static TimeInForce timeInForce(Message message) {
        char code = Fields.has(message, Tag.TIME_IN_FORCE)
                ? choice(message, Tag.TIME_IN_FORCE, "0123467", "TimeInForce must be 0 (day), 1 (GTC), 2, 3, 4, 6 or 7")
                : '1';
        TimeInForce asked = switch (code) {
            case '0' -> TimeInForce.DAY;
            case '3' -> TimeInForce.IOC;
            case '4' -> TimeInForce.FOK;
            default -> TimeInForce.GTC;
        };
        if (!Fields.has(message, Tag.EXEC_INST)) {
            return asked;
        }
        choice(message, Tag.EXEC_INST, "6", "ExecInst can only be 6 (post-only)");
        if (!asked.mayRest()) {
            throw new Invalid(Invalid.UNSUPPORTED_TERMS, "a post-only order can't be IOC or FOK");
        }
        return asked.isForTheDay() ? TimeInForce.DAY_POST : TimeInForce.POST;
    }

    private static char choice(Message message, int tag, String allowed, String rule) {
        CharSequence value = Fields.required(message, tag);
        if (value.length() != 1 || allowed.indexOf(value.charAt(0)) < 0) {
            throw new Invalid(Invalid.UNSUPPORTED_TERMS, rule);
        }
        return value.charAt(0);
    }

    /** Never 0, which as a price would mean a market order. */
    static long steps(Message message, int tag, String name, Step step) {
        int reason = tag == Tag.PRICE || tag == Tag.STOP_PX ? Invalid.OTHER : Invalid.WRONG_QUANTITY;
        try {
            long count = step.count(Fields.required(message, tag));
            if (count == 0) {
                throw new Invalid(reason, name + " must be above 0");
            }
            return count;
        } catch (IllegalArgumentException e) {
            if (!DECIMAL_OF_FIX
                    .matcher(Fields.required(message, tag).toString())
                    .matches()) {
                throw new Malformed(tag, Malformed.WRONG_FORMAT, "(" + name + "): " + e.getMessage());
            }
            throw new Invalid(reason, name + ": " + e.getMessage());
        }
    }

    static void requireWellFormed(Action action) {
        String problem = action.problem();
        if (problem != null) {
            throw new Invalid(Invalid.OTHER, problem);
        }
    }
}
