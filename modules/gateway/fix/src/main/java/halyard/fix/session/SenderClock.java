package halyard.fix.session;

import halyard.fix.wire.Header;
import halyard.fix.wire.Message;
import halyard.fix.wire.Tag;
import halyard.fix.wire.Value;
import halyard.gateway.base.Deadline;
import halyard.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells from SendingTime how long a connection's message was on its way, beyond the quickest trip so far. The client's
 * clock may be wrong by any amount, and may be set back: the answer to a TestRequest then shows what it reads now.
 */
public final class SenderClock {
    /** Two clocks drift apart by less than one part in this many. */
    private static final long DRIFT_PARTS = 1000;
    /** A first SendingTime that is further off than this may be a constant, until it is seen to change. */
    private static final Duration PLAUSIBLE = Duration.ofMinutes(2);

    /** A message that seems this late causes a TestRequest, so that a small step of the clock doesn't last either. */
    private static final long NOTABLE_NS = 250_000_000;

    private static final long ASK_AGAIN_NS = 1_000_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private static final int MINUTE_END = "20270105-06:00:".length();
    private static final int SECOND_END = MINUTE_END + 2;
    private static final int MILLIS_END = SECOND_END + 4;

    private final Loop loop;

    /** The last SendingTime. It has room for any that can be read. */
    private final byte[] text = new byte[40];

    private int textLength;
    private @Nullable Instant first;

    /** The start of that one's minute, counted from {@link #first}. */
    private long minuteNs = NEVER;
    /** What the message being read says, counted from {@link #first}. */
    private long sentNs = NEVER;

    /** When that SendingTime first came. */
    private long textSinceNs;

    private long resolutionNs;
    private boolean hasFractions;
    private boolean ticks;
    private boolean useless;
    // The loop's clock less the client's, with the quickest trip, and when that was last worked out.
    private long offsetNs = NEVER;
    private long offsetAtNs;
    /** Of the TestRequest that is out. */
    private long askedNs = NEVER;

    private long questions;

    SenderClock(Loop loop) {
        this.loop = loop;
    }

    /** Call it for each message, from the Logon on. */
    public void onMessage(Message message) {
        Value value = message.valueOf(Tag.SENDING_TIME);
        if (useless || value == null) {
            sentNs = NEVER;
            return;
        }
        int same = sameAsLast(value);
        if (sentNs == NEVER || same != value.length() || same != textLength) {
            read(value, same);
        }
        if (sentNs != NEVER) {
            long nowNs = loop.nanoTime();
            offsetNs = Math.min(nowNs - sentNs, offsetNs == NEVER ? NEVER : offsetAt(nowNs));
            offsetAtNs = nowNs;
        }
    }

    /** Until when an order in that message may be sequenced. A duplicate is as old as its first sending. */
    long expiryNs(Message message) {
        Value isDuplicate = message.valueOf(Tag.POSS_DUP_FLAG);
        Value original =
                isDuplicate != null && isDuplicate.contentEquals("Y") ? message.valueOf(Tag.ORIG_SENDING_TIME) : null;
        Instant firstSent = original == null || !isTelling() ? null : Header.instantOf(original);
        return !isTelling() ? NEVER : expiryOf(firstSent == null ? sentNs : Math.min(sentNs, sinceFirst(firstSent)));
    }

    /** Returns the ID of a TestRequest to send now, if that message was late and none has lately gone unanswered. */
    public @Nullable String question() {
        boolean isOut = askedNs != NEVER && offsetAtNs - askedNs < ASK_AGAIN_NS;
        if (isOut || !isTelling() || offsetAtNs - (sentNs + offsetNs + resolutionNs) < NOTABLE_NS) {
            return null;
        }
        askedNs = loop.nanoTime();
        return "clock-" + ++questions;
    }

    /** The answer left the client after the question left here, however long it then took. */
    public void onTestAnswered(CharSequence id) {
        if (askedNs != NEVER && ("clock-" + questions).contentEquals(id)) {
            useless = sentNs == NEVER || askedNs - textSinceNs > resolutionNs + NOTABLE_NS;
            offsetNs = useless ? offsetNs : Math.max(offsetNs, askedNs - sentNs);
            askedNs = NEVER;
        }
    }

    private boolean isTelling() {
        return ticks && !useless && sentNs != NEVER;
    }

    private long expiryOf(long clientNs) {
        return Deadline.expiryOfInput(clientNs + offsetNs + resolutionNs);
    }

    private long offsetAt(long nowNs) {
        return offsetNs + (nowNs - offsetAtNs) / DRIFT_PARTS;
    }

    private void read(Value time, int same) {
        int millis = same >= MINUTE_END ? millisInMinute(time) : -1;
        for (int at = same; at < Math.min(time.length(), text.length); at++) {
            text[at] = (byte) time.charAt(at);
        }
        textLength = time.length();
        textSinceNs = loop.nanoTime();
        if (minuteNs != NEVER && millis >= 0) {
            take(minuteNs + TimeUnit.MILLISECONDS.toNanos(millis), millis % 1000 == 0);
        } else {
            parse(time);
        }
    }

    /** It took a twentieth of a worker's time, so it is left to the first timestamp of each minute. */
    private void parse(Value time) {
        Instant instant = Header.instantOf(time);
        useless = instant == null;
        minuteNs = NEVER;
        if (instant != null) {
            if (first == null) {
                Instant now = Instant.ofEpochMilli(TimeUnit.MICROSECONDS.toMillis(loop.wallMicros()));
                ticks = Duration.between(instant, now).abs().compareTo(PLAUSIBLE) < 0;
                first = instant;
            }
            minuteNs = sinceFirst(instant.truncatedTo(ChronoUnit.MINUTES));
            take(sinceFirst(instant), instant.get(ChronoField.NANO_OF_SECOND) == 0);
        }
    }

    private void take(long sinceFirstNs, boolean isWholeSecond) {
        sentNs = sinceFirstNs;
        ticks |= sinceFirstNs != 0;
        // Some engines fill the fraction with zeros, but one that has ever given another means them.
        hasFractions |= !isWholeSecond;
        resolutionNs = hasFractions ? 0 : TimeUnit.SECONDS.toNanos(1);
    }

    /** How many characters it begins with that the last SendingTime did too. */
    private int sameAsLast(Value time) {
        int most = Math.min(text.length, Math.min(textLength, time.length()));
        int same = 0;
        while (same < most && text[same] == (byte) time.charAt(same)) {
            same++;
        }
        return same;
    }

    /** Negative unless it has the usual form, with milliseconds. */
    private static int millisInMinute(Value time) {
        if (time.length() != MILLIS_END || time.charAt(SECOND_END) != '.') {
            return -1;
        }
        int seconds = digits(time, MINUTE_END, SECOND_END);
        int millis = digits(time, SECOND_END + 1, MILLIS_END);
        return seconds < 0 || seconds > 59 || millis < 0 ? -1 : 1000 * seconds + millis;
    }

    /** Negative unless they are all digits. */
    private static int digits(Value text, int from, int to) {
        int number = 0;
        for (int at = from; at < to && number >= 0; at++) {
            int digit = text.charAt(at) - '0';
            number = digit < 0 || digit > 9 ? -1 : 10 * number + digit;
        }
        return number;
    }

    /** Bounded, so that no sum with it overflows. */
    private long sinceFirst(Instant instant) {
        long nanos = TimeUnit.NANOSECONDS.convert(Duration.between(first == null ? instant : first, instant));
        return Math.max(Long.MIN_VALUE / 8, Math.min(Long.MAX_VALUE / 8, nanos));
    }
}
