package halyard.fix.resume;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A client's MsgSeqNums, from the first to the last. */
record MessageRange(long first, long last) {
    static final MessageRange NONE = new MessageRange(Long.MAX_VALUE, Long.MIN_VALUE);

    private static final int RADIX = Character.MAX_RADIX;
    private static final Pattern TEXT = Pattern.compile("([0-9a-z]{1,12})-([0-9a-z]{1,12})");

    /** Reads the start of a text. */
    static MessageRange parse(String text) {
        Matcher parts = TEXT.matcher(text);
        return parts.lookingAt()
                ? new MessageRange(Long.parseLong(parts.group(1), RADIX), Long.parseLong(parts.group(2), RADIX))
                : NONE;
    }

    /** Both, and all between them. */
    MessageRange with(MessageRange other) {
        return other.isEmpty() ? this : new MessageRange(Math.min(first, other.first), Math.max(last, other.last));
    }

    String text() {
        return isEmpty() ? "" : Long.toString(first, RADIX) + "-" + Long.toString(last, RADIX);
    }

    private boolean isEmpty() {
        return first > last;
    }
}
