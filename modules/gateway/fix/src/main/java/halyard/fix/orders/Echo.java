package halyard.fix.orders;

import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;

/**
 * What the refusal of an invalid request about an order repeats of it, as the client wrote it.
 *
 * @param origClOrdId only of a cancel or replace
 * @param side only of any other request
 * @param sentAt to the second, when it was first sent
 */
record Echo(char type, String clOrdId, String origClOrdId, String account, String symbol, String side, String sentAt) {
    static Echo of(Message message) {
        char type = MsgType.of(message);
        return new Echo(
                type,
                text(message, Tag.CL_ORD_ID),
                amends(type) ? text(message, Tag.ORIG_CL_ORD_ID) : "",
                text(message, Tag.ACCOUNT),
                text(message, Tag.SYMBOL),
                amends(type) ? "" : text(message, Tag.SIDE),
                sentAt(message));
    }

    static boolean amends(char type) {
        return type == MsgType.CANCEL || type == MsgType.REPLACE;
    }

    private static String sentAt(Message message) {
        int tag = Fields.flag(message, Tag.POSS_DUP_FLAG) ? Tag.ORIG_SENDING_TIME : Tag.SENDING_TIME;
        String time = String.valueOf(message.valueOf(tag));
        return time.substring(0, Math.min(time.length(), "20270105-06:00:00".length()));
    }

    private static String text(Message message, int tag) {
        return Fields.required(message, tag).toString();
    }
}
