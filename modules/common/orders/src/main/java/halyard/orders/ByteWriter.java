package halyard.orders;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that writes what {@link ByteReader} reads. It stores whole words, so the buffer's next 64 bytes may
 * be overwritten too. While it is in use, nothing else may make its buffer grow.
 */
public final class ByteWriter {
    /** The most that may be stored between {@link #open} and {@link #close}. */
    private static final int MAX_RUN = 160;

    /** Nearly every action is this short, and one fixed copy costs less than a loop whose length can't be predicted. */
    private static final int SHORT_COPY = 64;

    private MutableDirectBuffer buffer = new UnsafeBuffer();
    private byte @Nullable [] array;
    private long address;
    private int lastWord = -1;
    private int offset;

    /** Takes a run that might pass the buffer's end. */
    private byte @Nullable [] overrun;

    public ByteWriter wrap(MutableDirectBuffer buffer, int offset) {
        if (offset < 0) {
            throw new IndexOutOfBoundsException(offset);
        }
        this.buffer = buffer;
        this.offset = offset;
        locate();
        return this;
    }

    public int offset() {
        return offset;
    }

    public void writeByte(int value) {
        writeWord(value, 1);
    }

    /** Writes a number that is not negative. */
    public void writeVarLong(long value) {
        if (offset < lastWord - Long.BYTES) {
            offset = (int) (putVarLong(array, address + offset, value) - address);
        } else {
            close(putLongVarLong(base(), open(), value));
        }
    }

    /** Writes the low {@code count} bytes of a word, from none to eight. */
    public void writeWord(long word, int count) {
        if (offset > lastWord) {
            writeAtEnd(word, count);
            return;
        }
        UnsafeApi.putLong(array, address + offset, word);
        offset += count;
    }

    /** Copies what a reader has already passed, from one of its offsets to another. */
    public void copy(ByteReader in, int from, int to) {
        if (to - from <= SHORT_COPY && offset <= lastWord - SHORT_COPY && in.hasBytesAt(from, SHORT_COPY)) {
            byte[] source = in.array();
            byte[] target = array;
            long sourceAt = in.placeOf(from);
            long targetAt = address + offset;
            for (int i = 0; i < SHORT_COPY; i += Long.BYTES) {
                UnsafeApi.putLong(target, targetAt + i, UnsafeApi.getLong(source, sourceAt + i));
            }
            offset += to - from;
            return;
        }
        for (int at = from; at < to; at += Long.BYTES) {
            writeWord(in.peekWord(at - in.offset()), Math.min(Long.BYTES, to - at));
        }
    }

    /**
     * Begins a run of fields that share one check for room, and returns its place in {@link #base}. The caller keeps that place in a
     * register, which makes a field about half the work.
     */
    long open() {
        return isNearEnd() ? BufferUtil.ARRAY_BASE_OFFSET : address + offset;
    }

    byte @Nullable [] base() {
        if (!isNearEnd()) {
            return array;
        }
        if (overrun == null) {
            overrun = new byte[MAX_RUN + Long.BYTES];
        }
        return overrun;
    }

    void close(long end) {
        if (isNearEnd()) {
            takeOverrun((int) (end - BufferUtil.ARRAY_BASE_OFFSET));
        } else {
            offset = (int) (end - address);
        }
    }

    /** Like {@link #writeWord} within a run. Returns the next place. */
    static long putWord(byte @Nullable [] base, long at, long word, int count) {
        UnsafeApi.putLong(base, at, word);
        return at + count;
    }

    /** Like {@link #writeVarLong} within a run. Returns the next place. */
    static long putVarLong(byte @Nullable [] base, long at, long value) {
        if (value >>> SevenBits.IN_AN_INT != 0) {
            return putLongVarLong(base, at, value);
        }
        int bytes = SevenBits.spreadInt((int) value);
        int unusedBits = Integer.numberOfLeadingZeros(bytes | 1);
        UnsafeApi.putInt(base, at, bytes | (SevenBits.TOP_BITS_OF_INT & (-1 >>> unusedBits)));
        return at + Integer.BYTES - (unusedBits >>> 3);
    }

    private static long putLongVarLong(byte @Nullable [] base, long at, long value) {
        long bytes = SevenBits.spread(value);
        if (value >>> SevenBits.IN_A_WORD != 0) {
            return putWord(
                    base, putWord(base, at, bytes | Ascii.TOP_BITS, Long.BYTES), value >>> SevenBits.IN_A_WORD, 1);
        }
        long continued = Ascii.TOP_BITS & (-1L >>> Long.numberOfLeadingZeros(bytes | 1));
        return putWord(base, at, bytes | continued, SevenBits.usedBytes(bytes));
    }

    private boolean isNearEnd() {
        return offset > lastWord - MAX_RUN;
    }

    private void takeOverrun(int length) {
        buffer.putBytes(offset, Objects.requireNonNull(overrun), 0, length);
        offset += length;
        locate();
    }

    /** The buffer's own calls make it grow, or throw. */
    private void writeAtEnd(long word, int count) {
        for (int i = 0; i < count; i++) {
            buffer.putByte(offset++, (byte) (word >>> (i * Byte.SIZE)));
        }
        locate();
    }

    private void locate() {
        array = buffer.byteArray();
        address = buffer.addressOffset();
        lastWord = buffer.capacity() - Long.BYTES;
    }
}
