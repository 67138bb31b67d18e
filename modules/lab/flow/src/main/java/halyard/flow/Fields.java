package halyard.flow;

import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import halyard.orders.ClientId;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** The parser's latest record. It is read in place, because a string for each field would double the cost of a row. */
final class Fields extends AbstractBaseCsvCallbackHandler<Fields> {
    private static final Pattern EXPONENT = Pattern.compile("-?\\d([.,]\\d+[eE]\\+?|[eE]\\+)\\d+");

    /** The index of a field that is always empty. */
    static final int ABSENT = -1;

    private final IntArrayList ends = new IntArrayList();
    private final UnsafeBuffer idText = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH]);
    private final boolean spaced;
    private char[] chars = new char[256];
    // The field that was last trimmed.
    private int from;
    private int to;

    Fields() {
        this(false);
    }

    /** See {@link Dialect#spaced}. */
    Fields(boolean spaced) {
        this.spaced = spaced;
    }

    int count() {
        return ends.size();
    }

    List<String> asList() {
        return IntStream.range(0, count()).mapToObj(this::exactText).toList();
    }

    boolean areBlankFrom(int firstIndex) {
        for (int index = firstIndex; index < count(); index++) {
            if (!isBlank(index)) {
                return false;
            }
        }
        return true;
    }

    boolean isBlank(int index) {
        trim(index);
        return from == to;
    }

    String exactText(int index) {
        return new String(chars, start(index), end(index) - start(index));
    }

    String trimmedText(int index) {
        trim(index);
        return new String(chars, from, to - from);
    }

    /** Whether the field is this upper-case word, apart from padding and letter case. */
    boolean isWord(int index, String word) {
        trim(index);
        boolean same = to - from == word.length();
        for (int i = 0; same && i < word.length(); i++) {
            same = (chars[from + i] & ~('a' - 'A')) == word.charAt(i);
        }
        return same;
    }

    /** The field as a whole number up to {@code max}, or else -1. */
    long number(int index, long max) {
        trim(index);
        to -= isFloatOfAWhole(from, to) ? 2 : 0;
        long value = 0;
        for (int at = from; at < to; at++) {
            int digit = chars[at] - '0';
            value = 10 * value + digit;
            if (digit < 0 || digit > 9 || value > max) {
                return -1;
            }
        }
        return from == to ? -1 : value;
    }

    /** Whether it is like {@code 7.0}, as pandas writes the whole numbers of a column that has gaps. */
    boolean isFloatOfAWhole(int index) {
        return isFloatOfAWhole(start(index), end(index));
    }

    /** Whether it is like {@code 1.7996E+18}, as pandas and spreadsheets write a long number. {@code 1e18} may be hexadecimal. */
    boolean hasExponent(int index) {
        for (int at = start(index); at < end(index); at++) {
            if (chars[at] == '+' || chars[at] == '.' || chars[at] == ',') {
                return EXPONENT.matcher(exactText(index).strip()).matches();
            }
        }
        return false;
    }

    private boolean isFloatOfAWhole(int start, int end) {
        boolean is = end - start > 2 && chars[end - 2] == '.' && chars[end - 1] == '0';
        for (int at = start; is && at < end - 2; at++) {
            is = chars[at] >= '0' && chars[at] <= '9';
        }
        return is;
    }

    /** Takes the field exactly as it is written, but for a {@code .0} if it is a number. Returns false if it is no ID. */
    boolean readId(int index, boolean asNumber, ClientId id) {
        int start = start(index);
        int length = end(index) - start - (asNumber && isFloatOfAWhole(index) ? 2 : 0);
        for (int i = 0; i < Math.min(length, ClientId.MAX_TEXT_LENGTH); i++) {
            idText.putByte(i, (byte) Math.min(chars[start + i], 0xFF));
        }
        return id.setText(idText, 0, length);
    }

    @Override
    protected void handleBegin(long line) {
        ends.clear();
    }

    @Override
    protected void handleField(int index, char[] text, int offset, int length, boolean quoted) {
        int start = start(index);
        if (start + length > chars.length) {
            chars = Arrays.copyOf(chars, 2 * (start + length));
        }
        int skipped = spaced && index > 0 && !quoted && length > 0 && text[offset] == ' ' ? 1 : 0;
        System.arraycopy(text, offset + skipped, chars, start, length - skipped);
        ends.addInt(start + length - skipped);
    }

    @Override
    protected Fields buildRecord() {
        return this;
    }

    private void trim(int index) {
        from = start(index);
        to = end(index);
        while (from < to && isPadding(chars[from])) {
            from++;
        }
        while (from < to && isPadding(chars[to - 1])) {
            to--;
        }
    }

    private int start(int index) {
        return end(index - 1);
    }

    private int end(int index) {
        return index < 0 ? 0 : ends.getInt(index);
    }

    private static boolean isPadding(char character) {
        return character == ' ' || character == '\t' || character == '\u00A0';
    }
}
