package halyard.orders;

import java.util.Objects;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that reads compact encodings and never passes its limit. The bounds are checked once, in {@link
 * #wrap}, and every read is then one whole word from inside the buffer: lengths are too random for branches.
 */
public final class ByteReader {
    /** The most that may be loaded from {@link #open} on. */
    private static final int MAX_RUN = 176;

    private final UnsafeBuffer shortCopy = new UnsafeBuffer(new byte[Long.BYTES]);

    private DirectBuffer buffer = shortCopy;

    private byte @Nullable [] array = shortCopy.byteArray();
    private long address = shortCopy.addressOffset();
    private int lastWord;
    private int lastRun = -1;
    private int offset;
    private int limit;

    /** Takes a run that might pass the end of the memory. */
    private byte @Nullable [] overrun;

    public ByteReader wrap(DirectBuffer source, int offset, int length) {
        if (offset < 0 || length < 0 || length > source.capacity() - offset) {
            throw cutShort();
        }
        DirectBuffer whole = source;
        if (source.capacity() < Long.BYTES) {
            shortCopy.putBytes(0, source, 0, source.capacity());
            whole = shortCopy;
        }
        buffer = whole;
        array = whole.byteArray();
        address = whole.addressOffset();
        lastWord = whole.capacity() - Long.BYTES;
        lastRun = (array == null ? whole.capacity() : array.length - whole.wrapAdjustment()) - MAX_RUN;
        this.offset = offset;
        this.limit = offset + length;
        return this;
    }

    public int offset() {
        return offset;
    }

    public int remaining() {
        return limit - offset;
    }

    public boolean hasMore() {
        return offset < limit;
    }

    public int peekByte() {
        if (offset >= limit) {
            throw cutShort();
        }
        return UnsafeApi.getByte(array, address + offset) & 0xFF;
    }

    public int readByte() {
        int value = peekByte();
        offset++;
        return value;
    }

    /** Reads a number that is not negative, seven bits to a byte. */
    public long readVarLong() {
        int at = offset;
        if (at <= lastWord) {
            int bytes = UnsafeApi.getInt(array, address + at);
            int lastBytes = ~bytes & SevenBits.TOP_BITS_OF_INT;
            int last = at + (Integer.numberOfTrailingZeros(lastBytes) >>> 3);
            if (lastBytes != 0 && last < limit) {
                offset = last + 1;
                return SevenBits.gatherInt(bytes & (lastBytes ^ (lastBytes - 1)));
            }
        }
        return readAnyVarLong();
    }

    private long readAnyVarLong() {
        byte[] base = base();
        long at = open();
        long word = UnsafeApi.getLong(base, at);
        skip(lengthOfNumber(word));
        return longNumberAt(base, at, word);
    }

    public int readVarInt() {
        return toInt(readVarLong());
    }

    /** Passes over so many numbers, at least one, without decoding them. */
    void skipVarLongs(int count) {
        int left = count;
        long lastBytes = ~peekWord(0) & Ascii.TOP_BITS;
        while (Long.bitCount(lastBytes) < left) {
            left -= Long.bitCount(lastBytes);
            skip(Long.BYTES);
            lastBytes = ~peekWord(0) & Ascii.TOP_BITS;
        }
        for (; left > 1; left--) {
            lastBytes &= lastBytes - 1;
        }
        skip((Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1);
    }

    /** Goes back to where it has been. */
    public void rewindTo(int earlier) {
        offset = Objects.checkIndex(earlier, offset + 1);
    }

    /** Reads {@code count} bytes, one to eight, as a little-endian number. */
    public long readWord(int count) {
        long word = peekWord(0) & Ascii.lowBytes(count);
        skip(count);
        return word;
    }

    /** Picks the constant that a stored code names. */
    public static <T> T constant(T[] values, int code) {
        if (code >= values.length) {
            throw new MalformedDataException("unknown code " + code);
        }
        return values[code];
    }

    /** The eight bytes that start this far ahead. Those past the limit may be anything. */
    long peekWord(int distance) {
        int wanted = offset + distance;
        int from = Math.min(wanted, lastWord);
        return UnsafeApi.getLong(array, address + from) >>> ((wanted - from) * Byte.SIZE);
    }

    /** Whether the buffer has so many bytes from an offset on, though perhaps past the limit. */
    boolean hasBytesAt(int from, int count) {
        return from >= 0 && from <= lastWord + Long.BYTES - count;
    }

    /**
     * Begins a run of fields that share one check of the limit, and returns its place in {@link #base}. The caller keeps that place in
     * a register, and ends with a {@link #skip} of what it has read. Until then, what it has read may be anything.
     */
    long open() {
        if (offset <= lastRun) {
            return address + offset;
        }
        buffer.getBytes(offset, Objects.requireNonNull(base()), 0, Math.min(MAX_RUN, limit - offset));
        return BufferUtil.ARRAY_BASE_OFFSET;
    }

    byte @Nullable [] base() {
        if (offset <= lastRun) {
            return array;
        }
        if (overrun == null) {
            overrun = new byte[MAX_RUN];
        }
        return overrun;
    }

    /** How many bytes the number has that begins a word of a run. */
    static int lengthOfNumber(long word) {
        return (Long.numberOfTrailingZeros(~word & Ascii.TOP_BITS) >>> 3) + 1;
    }

    /** That number. The word must be the one at this place. */
    static long numberAt(byte @Nullable [] base, long at, long word) {
        int lastBytes = ~(int) word & SevenBits.TOP_BITS_OF_INT;
        return lastBytes != 0
                ? SevenBits.gatherInt((int) word & (lastBytes ^ (lastBytes - 1)))
                : longNumberAt(base, at, word);
    }

    static int toInt(long number) {
        if (number > Integer.MAX_VALUE) {
            throw new MalformedDataException("a number has more than 31 bits");
        }
        return (int) number;
    }

    byte @Nullable [] array() {
        return array;
    }

    long placeOf(int from) {
        return address + from;
    }

    void skip(int count) {
        if (count > limit - offset) {
            throw cutShort();
        }
        offset += count;
    }

    private static long longNumberAt(byte @Nullable [] base, long at, long word) {
        long lastBytes = ~word & Ascii.TOP_BITS;
        long number = SevenBits.gather(word & (lastBytes ^ (lastBytes - 1)));
        long ninth = lastBytes == 0 ? UnsafeApi.getByte(base, at + Long.BYTES) : 0;
        if (ninth < 0) {
            throw new MalformedDataException("a number has more than 63 bits");
        }
        return number | ninth << SevenBits.IN_A_WORD;
    }

    private static MalformedDataException cutShort() {
        return new MalformedDataException("a record is cut short");
    }
}
