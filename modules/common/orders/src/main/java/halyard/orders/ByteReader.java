package halyard.orders;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that reads compact encodings and never passes its limit. The bounds are checked once, in {@link
 * #wrap}, and every read is then one whole word from inside the buffer: lengths are too random for branches.
 */
public final class ByteReader {

    private final UnsafeBuffer shortCopy = new UnsafeBuffer(new byte[Long.BYTES]);

    @SuppressWarnings("UnusedVariable") // It keeps direct memory from being freed.
    private DirectBuffer buffer = shortCopy;

    private byte @Nullable [] array = shortCopy.byteArray();
    private long address = shortCopy.addressOffset();
    private int lastWord;
    private int offset;
    private int limit;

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
        long word = peekWord(0);
        long lastBytes = ~word & Ascii.TOP_BITS;
        if (lastBytes == 0) {
            return readLongest(word);
        }
        skip((Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1);
        return SevenBits.gather(word & (lastBytes ^ (lastBytes - 1)));
    }

    public int readVarInt() {
        long value = readVarLong();
        if (value > Integer.MAX_VALUE) {
            throw new MalformedDataException("a number has more than 31 bits");
        }
        return (int) value;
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

    byte @Nullable [] base() {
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

    private long readLongest(long firstEight) {
        skip(Long.BYTES);
        int last = readByte();
        if (last >= 0x80) {
            throw new MalformedDataException("a number has more than 63 bits");
        }
        return SevenBits.gather(firstEight) | (long) last << SevenBits.IN_A_WORD;
    }

    private static MalformedDataException cutShort() {
        return new MalformedDataException("a record is cut short");
    }
}
