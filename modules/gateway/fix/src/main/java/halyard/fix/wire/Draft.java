package halyard.fix.wire;

import static halyard.fix.wire.FieldParser.SOH;
import static java.nio.charset.StandardCharsets.US_ASCII;

import halyard.orders.ClientId;
import halyard.venue.Step;
import java.time.LocalDate;
import java.util.Arrays;
import org.agrona.AsciiEncoding;
import org.agrona.concurrent.UnsafeBuffer;

/** The message that is being written, as the bytes that will be sent. One serves all the connections of a thread. */
public final class Draft {
    /** Only the ack of a mass quote comes near it. */
    private static final int MAX_LENGTH = 31 << 10;

    private static final byte[] START = "8=FIX.4.4\u00019=".getBytes(US_ASCII);

    /** Leaves room for the start, whose BodyLength is known last. */
    private static final int BODY = 32;

    private static final int DAY_MILLIS = 86_400_000;

    /** By {@link Tag#slotOf}: the digits and the equals sign, from the lowest byte up. */
    private static final long[] TAG_TEXTS = tagTexts();

    final byte[] bytes = new byte[MAX_LENGTH];

    private final UnsafeBuffer view = new UnsafeBuffer(bytes);
    private int end = BODY;
    private long epochDay = Long.MIN_VALUE;
    private LocalDate date = LocalDate.EPOCH;

    public Draft put(int tag, long value) {
        int at = startField(tag);
        return endField(at + view.putLongAscii(at, value));
    }

    /** A long Text is cut short. Each character gives its low byte. */
    @SuppressWarnings("deprecation") // No other method does that, or copies without garbage.
    public Draft put(int tag, CharSequence value) {
        CharSequence text = tag == Tag.TEXT || tag == Tag.ENTRY_TEXT ? Text.fitted(value) : value;
        int at = startField(tag);
        if (text instanceof String string) {
            string.getBytes(0, string.length(), bytes, at);
            return endField(at + string.length());
        }
        for (int i = 0, length = text.length(); i < length; i++) {
            bytes[at++] = (byte) text.charAt(i);
        }
        return endField(at);
    }

    public Draft put(int tag, ClientId id) {
        int at = startField(tag);
        return endField(at + id.getText(view, at));
    }

    public Draft put(int tag, Step step, long count) {
        int at = startField(tag);
        return endField(at + step.write(count, view, at));
    }

    public Draft putChar(int tag, char value) {
        int at = startField(tag);
        bytes[at] = (byte) value;
        return endField(at + 1);
    }

    public Draft putType(int tag, char type) {
        return type < MsgType.RISK_CHANGE ? putChar(tag, type) : put(tag, MsgType.textOfOwn(type));
    }

    /** False is left out. */
    public Draft putFlag(int tag, boolean value) {
        return value ? putChar(tag, 'Y') : this;
    }

    /** Such as 20270105-06:00:00.000. */
    public Draft putTime(int tag, long epochMicros) {
        long day = Math.floorDiv(epochMicros / 1000, DAY_MILLIS);
        int millis = Math.floorMod(epochMicros / 1000, DAY_MILLIS);
        if (day != epochDay) {
            epochDay = day;
            date = LocalDate.ofEpochDay(day);
        }
        int at = startField(tag);
        putTwoDigits(at, date.getYear() / 100 % 100);
        putTwoDigits(at + 2, date.getYear() % 100);
        putTwoDigits(at + 4, date.getMonthValue());
        putTwoDigits(at + 6, date.getDayOfMonth());
        bytes[at + 8] = '-';
        putTwoDigits(at + 9, millis / 3_600_000);
        bytes[at + 11] = ':';
        putTwoDigits(at + 12, millis / 60_000 % 60);
        bytes[at + 14] = ':';
        putTwoDigits(at + 15, millis / 1000 % 60);
        bytes[at + 17] = '.';
        return endField(putThreeDigits(at + 18, millis % 1000));
    }

    /** Drops what has been written. */
    Draft begin() {
        end = BODY;
        return this;
    }

    /** A copy of those that have been written, for {@link #putFields}. */
    byte[] fields() {
        return Arrays.copyOfRange(bytes, BODY, end);
    }

    /** Whole fields, with their delimiters. */
    Draft putFields(byte[] fields) {
        System.arraycopy(fields, 0, bytes, end, fields.length);
        end += fields.length;
        return this;
    }

    /** Adds BeginString, BodyLength and CheckSum. The message then lies in {@link #bytes} from what it returns to {@link #end}. */
    int finish() {
        int lengthAt = BODY - 1 - AsciiEncoding.digitCount(end - BODY);
        view.putNaturalIntAscii(lengthAt, end - BODY);
        bytes[BODY - 1] = SOH;
        int start = lengthAt - START.length;
        System.arraycopy(START, 0, bytes, start, START.length);
        int sum = Checksum.of(view, start, end);
        endField(putThreeDigits(startField(Tag.CHECK_SUM), sum));
        return start;
    }

    int end() {
        return end;
    }

    /** Returns where the value goes. */
    private int startField(int tag) {
        long text = TAG_TEXTS[Tag.slotOf(tag)];
        if (text == 0) {
            int at = end + view.putIntAscii(end, tag);
            bytes[at] = '=';
            return at + 1;
        }
        view.putLong(end, text);
        return end + Long.BYTES - Long.numberOfLeadingZeros(text) / Byte.SIZE;
    }

    private Draft endField(int at) {
        bytes[at] = SOH;
        end = at + 1;
        return this;
    }

    private void putTwoDigits(int at, int number) {
        bytes[at] = (byte) ('0' + number / 10);
        bytes[at + 1] = (byte) ('0' + number % 10);
    }

    private int putThreeDigits(int at, int number) {
        bytes[at] = (byte) ('0' + number / 100);
        putTwoDigits(at + 1, number % 100);
        return at + 3;
    }

    private static long[] tagTexts() {
        var texts = new long[Tag.SLOTS];
        for (int slot = Tag.NO_SLOT + 1; slot < Tag.SLOTS; slot++) {
            var text = new UnsafeBuffer(new byte[Long.BYTES]);
            text.putStringWithoutLengthAscii(0, Tag.inSlot(slot) + "=");
            texts[slot] = text.getLong(0);
        }
        return texts;
    }
}
