package halyard.fix;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.fix.wire.Fields;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;

/**
 * What the refusal of an invalid request about an order repeats of it, as the client wrote it.
 *
 * @param origClOrdId only of a cancel or replace
 * @param side only of any other request
 */
record Echo(char type, String clOrdId, String origClOrdId, String account, String symbol, String side) {
    static Echo of(FIXMessage message) {
        char type = MsgType.of(message);
        return new Echo(
                type,
                text(message, Tag.CL_ORD_ID),
                amends(type) ? text(message, Tag.ORIG_CL_ORD_ID) : "",
                text(message, Tag.ACCOUNT),
                text(message, Tag.SYMBOL),
                amends(type) ? "" : text(message, Tag.SIDE));
    }

    static boolean amends(char type) {
        return type == MsgType.CANCEL || type == MsgType.REPLACE;
    }

    private static String text(FIXMessage message, int tag) {
        return Fields.required(message, tag).toString();
    }
}
