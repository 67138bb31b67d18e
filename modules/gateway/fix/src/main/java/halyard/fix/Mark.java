package halyard.fix;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a session has got on one shard. It is stored in the journal, as text that fits a client ID.
 *
 * @param position the client has confirmed every report up to here
 * @param rebuildFrom reading on from here shows what the session's open orders had become at {@code position}
 * @param firstUnanswered the client has confirmed the answers to all its messages before this MsgSeqNum
 */
record Mark(long position, long rebuildFrom, long firstUnanswered) {
    private static final String VERSION = "~1";
    private static final int RADIX = Character.MAX_RADIX;
    /** More would not fit, and a lower number only makes the client send more again. */
    private static final long MAX_NUMBER = 1L << 40;

    /** Null for a text that this release can't read. */
    static @Nullable Mark parse(String text) {
        if (!text.matches(VERSION + "(\\.[0-9a-z]{1,12}){3}")) {
            return null;
        }
        long[] numbers = Arrays.stream(text.split("\\.", -1))
                .skip(1)
                .mapToLong(digits -> Long.parseLong(digits, RADIX))
                .toArray();
        return new Mark(numbers[0], Math.max(0, numbers[0] - numbers[1]), numbers[2]);
    }

    String text() {
        return String.join(
                ".",
                VERSION,
                Long.toString(position, RADIX),
                Long.toString(position - rebuildFrom, RADIX),
                Long.toString(Math.min(firstUnanswered, MAX_NUMBER), RADIX));
    }
}
