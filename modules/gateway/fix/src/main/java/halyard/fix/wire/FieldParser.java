package halyard.fix.wire;

import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Splits a message's body into fields. A data field may hold any bytes, and only the field before it says how many. The
 * venue reads no data field, so each is left empty.
 */
final class FieldParser {
    static final byte SOH = 1;
    static final int MAX_VALUE_LENGTH = 511;

    private static final int MAX_FIELDS = 128;
    /** Of a MassQuote or QuoteCancel. */
    private static final int MAX_QUOTE_FIELDS = 1536;

    private static final int MAX_TAG_DIGITS = 9;

    private static final long ONES = 0x0101010101010101L;

    final Message message;

    private final byte[] bytes;
    private final UnsafeBuffer view;
    private @Nullable Malformed overLimit;

    /** The frame must have a word to spare behind any body. */
    FieldParser(UnsafeBuffer frame) {
        view = frame;
        bytes = frame.byteArray();
        message = new Message(frame, MAX_QUOTE_FIELDS);
    }

    /** The tag that gives the length of one of FIX 4.4's data fields, or 0 for any other field. */
    static int lengthTagOf(int tag) {
        return switch (tag) {
            case 89 -> 93;
            case 91, 96, 213, 349, 351, 353, 355, 357, 359, 361, 363, 365, 446, 619, 622 -> tag - 1;
            default -> 0;
        };
    }

    /** The body ends with a delimiter. Returns why {@link #message} lacks some of its fields, if it does. */
    @Nullable
    Malformed parse(int from, int end) {
        message.clear();
        overLimit = null;
        for (int at = from; at < end; ) {
            int sign = bytes[at] == '-' ? -1 : 1;
            at += sign < 0 ? 1 : 0;
            int tag = 0;
            int digits = 0;
            for (; digits < MAX_TAG_DIGITS && isDigit(bytes[at]); digits++) {
                tag = 10 * tag + sign * (bytes[at++] - '0');
            }
            if (digits == 0 || bytes[at++] != '=') {
                return new Malformed(Malformed.WRONG_FORMAT, "field " + (message.fieldCount() + 3) + " has no tag");
            }
            if (tag <= 0) {
                return new Malformed(tag, Malformed.INVALID_TAG, "is no tag's number");
            }
            int last = message.fieldCount() - 1;
            int valueEnd = at;
            if (last >= 0 && message.tagAt(last) == lengthTagOf(tag)) {
                long length = Fields.numberOrNegative(message.valueAt(last));
                if (length < 0 || length >= end - at || bytes[at + (int) length] != SOH) {
                    return new Malformed(lengthTagOf(tag), Malformed.WRONG_VALUE, "must be the length of tag " + tag);
                }
                valueEnd += (int) length;
                add(tag, at, 0);
            } else {
                valueEnd = nextDelimiter(at);
                add(tag, at, valueEnd - at);
            }
            at = valueEnd + 1;
        }
        return overLimit;
    }

    /** It reads on past a long field, since the rest of the header may follow. */
    private void add(int tag, int start, int length) {
        int most = message.fieldCount() >= MAX_FIELDS && MsgType.mayBeLong(MsgType.of(message))
                ? MAX_QUOTE_FIELDS
                : MAX_FIELDS;
        if (message.fieldCount() < most && length <= MAX_VALUE_LENGTH) {
            message.add(tag, start, length);
        } else if (overLimit == null) {
            overLimit = length > MAX_VALUE_LENGTH
                    ? new Malformed(tag, Malformed.WRONG_VALUE, "is over " + MAX_VALUE_LENGTH + " bytes long")
                    : new Malformed(Malformed.WRONG_VALUE, "the message has over " + most + " fields");
        }
    }

    /** A word at a time, so that most values cost no mispredicted branch. */
    private int nextDelimiter(int from) {
        for (int at = from; ; at += Long.BYTES) {
            long word = view.getLong(at, ByteOrder.LITTLE_ENDIAN) ^ (SOH * ONES);
            long zeros = (word - ONES) & ~word & (ONES << 7);
            if (zeros != 0) {
                return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
            }
        }
    }

    private static boolean isDigit(byte next) {
        return next >= '0' && next <= '9';
    }
}
