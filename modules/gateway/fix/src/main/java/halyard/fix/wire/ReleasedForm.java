package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import org.jspecify.annotations.Nullable;

/**
 * Says a message with only what the dictionary of release 0.2.0 has, for a session without ExactCodes. An engine that
 * validates drops a whole report for one tag or value that it doesn't know.
 */
final class ReleasedForm {
    private static final String LEFT_OUT = "";
    /** A value of ExecType. */
    private static final char TRADE_CANCEL = 'H';
    /** The QuoteStatus of the only acknowledgement that answers no request. */
    private static final char REMOVED_FROM_MARKET = '6';

    private static final int MAX_FIELDS = 64;

    private final FIXMessage said = new FIXMessage(MAX_FIELDS, MessageReader.MAX_VALUE_LENGTH + 1);

    /** Whether it is of a later type, and the client has not asked for it. */
    static boolean withholds(FIXMessage message, char type) {
        return type == MsgType.MASS_QUOTE_ACK && has(message, Tag.QUOTE_STATUS, REMOVED_FROM_MARKET);
    }

    /** The result is good until the next call. */
    FIXMessage of(FIXMessage message, char type) {
        if (type != MsgType.EXECUTION_REPORT && type != MsgType.CANCEL_REJECT && type != MsgType.SECURITY_STATUS) {
            return message;
        }
        boolean isBust = has(message, Tag.EXEC_TYPE, TRADE_CANCEL);
        said.reset();
        for (int i = 0; i < message.getFieldCount(); i++) {
            if (isBust) {
                addOfBust(message.tagAt(i), message.valueAt(i));
            } else {
                add(message.tagAt(i), message.valueAt(i));
            }
        }
        return said;
    }

    private void addOfBust(int tag, FIXValue value) {
        switch (tag) {
            case Tag.EXEC_REF_ID -> said.addField(Tag.TEXT).setString(Text.fitted("busted: " + value));
            case Tag.LAST_QTY, Tag.LAST_PX, Tag.TEXT -> {} // It must not pass for a fill.
            default -> add(tag, value);
        }
    }

    private void add(int tag, FIXValue value) {
        String nearest = nearest(tag, value);
        if (nearest == null) {
            said.addField(tag).set(value);
        } else if (!nearest.equals(LEFT_OUT)) {
            said.addField(tag).setString(nearest);
        }
    }

    /** Null if the field needs no change. */
    private static @Nullable String nearest(int tag, FIXValue value) {
        return switch (tag) {
            // An expiry is a cancel. A restatement or bust is the order's status.
            case Tag.EXEC_TYPE -> isOneOf(value, "C") ? "4" : isOneOf(value, "DH") ? "I" : null;
            case Tag.ORD_STATUS -> isOneOf(value, "BC") ? "4" : null;
            // A parked stop is neither a market nor a limit order.
            case Tag.ORD_TYPE -> isOneOf(value, "34") ? LEFT_OUT : null;
            case Tag.CXL_REJ_REASON -> isOneOf(value, "2") ? "99" : null;
            // An instrument in a call takes orders, so it is open.
            case Tag.SECURITY_TRADING_STATUS -> value.contentEquals("21") ? "17" : null;
            case Tag.STOP_PX,
                    Tag.WORKING_INDICATOR,
                    Tag.MAX_FLOOR,
                    Tag.TIME_IN_FORCE,
                    Tag.EXPIRE_TIME,
                    Tag.SELF_TRADE_MODE,
                    Tag.EXEC_RESTATEMENT_REASON,
                    Tag.EXEC_REF_ID,
                    Tag.TRADING_SESSION_SUB_ID -> LEFT_OUT;
            default -> null;
        };
    }

    private static boolean isOneOf(FIXValue value, String codes) {
        return value.length() == 1 && codes.indexOf(value.charAt(0)) >= 0;
    }

    private static boolean has(FIXMessage message, int tag, char code) {
        FIXValue value = message.valueOf(tag);
        return value != null && value.length() == 1 && value.charAt(0) == code;
    }
}
