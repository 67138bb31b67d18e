package halyard.fix.wire;

import static java.nio.charset.StandardCharsets.US_ASCII;

import halyard.orders.ClientId;
import org.agrona.concurrent.UnsafeBuffer;

/** A field's value, where it lies in its {@link Message}. */
public final class Value implements CharSequence {
    private final byte[] bytes;
    private final UnsafeBuffer view;
    private int start;
    private int length;

    Value(UnsafeBuffer frame) {
        view = frame;
        bytes = frame.byteArray();
    }

    @Override
    public int length() {
        return length;
    }

    /** A byte that isn't ASCII gives a character from 0xFF80 up. */
    @Override
    public char charAt(int index) {
        return (char) bytes[start + index];
    }

    @Override
    public CharSequence subSequence(int from, int to) {
        return toString().substring(from, to);
    }

    /** False if either is not ASCII. */
    public boolean contentEquals(String text) {
        if (text.length() != length) {
            return false;
        }
        for (int i = 0; i < length; i++) {
            if (bytes[start + i] != text.charAt(i)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        return new String(bytes, start, length, US_ASCII);
    }

    boolean readId(ClientId id) {
        return id.setText(view, start, length);
    }

    void moveTo(int newStart, int newLength) {
        start = newStart;
        length = newLength;
    }
}
