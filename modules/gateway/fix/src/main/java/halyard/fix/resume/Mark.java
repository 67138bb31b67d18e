package halyard.fix.resume;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * How far a session has got on one shard. It is stored in the session's record, as text.
 *
 * @param position the client has confirmed every report up to here
 * @param firstUnanswered the client has confirmed the answers to all its messages before this MsgSeqNum
 * @param ceiling no gateway has given a message of the session this MsgSeqNum, or a higher one; a multiple of 1,024
 * @param changeUntold a resume may have lost reports, and the client has yet to confirm a Logon that said so
 * @param replays the {@link Turn} of the last logon with ReplayAll, so that a shard which was away at one can tell
 * @param rejected the exceptions to {@code position}
 */
public record Mark(
        long position,
        long firstUnanswered,
        long ceiling,
        boolean changeUntold,
        long replays,
        Writer writer,
        Answered answered,
        RejectedReports rejected) {
    static final long LAST_STEP = Integer.MAX_VALUE;

    private static final String PLAIN = "~1";
    private static final String CHANGE_UNTOLD = "~2";
    private static final int RADIX = Character.MAX_RADIX;
    /** A lower number only makes the client send more again. */
    private static final long MAX_NUMBER = 1L << 40;

    private static final int CEILING_STEP = 1024;
    private static final long MAX_CEILING = 1L << 35;

    public Mark {
        ceiling = Math.min(MAX_CEILING, (ceiling + CEILING_STEP - 1) / CEILING_STEP * CEILING_STEP);
    }

    public static Mark first(long position) {
        return new Mark(position, 1, 0, false, 0, Writer.UNKNOWN, Answered.NONE, RejectedReports.NONE);
    }

    /** Null for a text that this release can't read. */
    public static @Nullable Mark parse(String text) {
        if (!text.matches(
                "(" + PLAIN + "|" + CHANGE_UNTOLD + ")(\\.[0-9a-z]{1,12}){3,12}(/[0-9a-z]{1,12}\\+[0-9a-z]{1,12})*")) {
            return null;
        }
        int end = (text + '/').indexOf('/');
        long[] numbers = Arrays.stream(text.substring(0, end).split("\\.", -1))
                .skip(1)
                .mapToLong(digits -> Long.parseLong(digits, RADIX))
                .toArray();
        long ceiling = numbers.length > 3 ? Math.min(numbers[3], MAX_CEILING) * CEILING_STEP : 0;
        return new Mark(
                numbers[0],
                numbers[2],
                ceiling,
                text.startsWith(CHANGE_UNTOLD),
                numbers.length > 4 ? numbers[4] : 0,
                numbers.length > 11
                        ? new Writer(
                                numbers[5], new Writer.Start(numbers[6], numbers[10], numbers[11] != 0), numbers[9])
                        : Writer.UNKNOWN,
                numbers.length > 8 ? new Answered(numbers[7], numbers[8]) : Answered.NONE,
                RejectedReports.parse(text.substring(end)));
    }

    /** The last position before the next report that the client lacks, for a reader that has passed {@code read}. */
    long nextStart(long read) {
        return Math.min(position, rejected.firstFrom(read + 1) - 1);
    }

    Mark withCeiling(long number) {
        return new Mark(position, firstUnanswered, number, changeUntold, replays, writer, answered, rejected);
    }

    /** The next logon then asks for all of the client's messages, and tells the answered ones by their times. */
    Mark askingForAll() {
        return new Mark(position, 1, ceiling, changeUntold, replays, writer, answered, rejected);
    }

    /** It then confirms no report past that position, but for those that {@code earlier} did. */
    Mark upTo(long last, Mark earlier) {
        return new Mark(
                Math.min(position, Math.max(last, earlier.position)),
                firstUnanswered,
                ceiling,
                changeUntold,
                replays,
                writer,
                answered,
                last < earlier.position ? rejected.with(earlier.rejected) : rejected);
    }

    /** It then confirms no more than {@code earlier} did. */
    Mark backTo(Mark earlier, boolean hasHistoryChanged) {
        return new Mark(
                Math.min(position, earlier.position),
                Math.min(firstUnanswered, earlier.firstUnanswered),
                ceiling,
                changeUntold || earlier.changeUntold || hasHistoryChanged,
                replays,
                writer,
                earlier.answered,
                rejected.with(earlier.rejected));
    }

    /** It then confirms no report. */
    Mark fromTheStart() {
        return new Mark(0, firstUnanswered, ceiling, changeUntold, replays, writer, answered, RejectedReports.NONE);
    }

    Mark withoutReceipt() {
        Writer.Start start = writer.start();
        long first = Math.min(position, start.position());
        return new Mark(
                first,
                Math.min(firstUnanswered, start.firstUnanswered()),
                ceiling,
                changeUntold || start.changeUntold(),
                replays,
                new Writer(writer.turn(), start, 0),
                new Answered(Math.min(answered.beforeNumber(), start.firstUnanswered()), answered.beforeMillis()),
                rejected);
    }

    /** What {@link #text} was given. */
    static long stepIn(String text) {
        return Long.parseLong(text.split("\\.", 4)[2], RADIX);
    }

    /** {@code step} counts its writer's marks on all shards. */
    public String text(long step) {
        return String.join(
                        ".",
                        changeUntold ? CHANGE_UNTOLD : PLAIN,
                        Long.toString(position, RADIX),
                        Long.toString(Math.min(step, LAST_STEP), RADIX),
                        Long.toString(Math.min(firstUnanswered, MAX_NUMBER), RADIX),
                        Long.toString(ceiling / CEILING_STEP, RADIX),
                        Long.toString(replays, RADIX),
                        Long.toString(writer.turn(), RADIX),
                        Long.toString(writer.start().position(), RADIX),
                        Long.toString(Math.min(answered.beforeNumber(), MAX_NUMBER), RADIX),
                        Long.toString(answered.beforeMillis(), RADIX),
                        Long.toString(Math.min(writer.receiptNumber(), MAX_NUMBER), RADIX),
                        Long.toString(Math.min(writer.start().firstUnanswered(), MAX_NUMBER), RADIX),
                        writer.start().changeUntold() ? "1" : "0")
                + rejected.text();
    }
}
