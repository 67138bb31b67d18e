package halyard.orders;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable cursor that reads compact encodings and never passes its limit. */
public final class ByteReader {
    private DirectBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int limit;

    public ByteReader wrap(DirectBuffer buffer, int offset, int length) {
        this.buffer = buffer;
        this.offset = offset;
        this.limit = offset + length;
        return this;
    }

    public int offset() {
        return offset;
    }

    public boolean hasMore() {
        return offset < limit;
    }

    public int peekByte() {
        require(1);
        return buffer.getByte(offset) & 0xFF;
    }

    public int readByte() {
        require(1);
        return buffer.getByte(offset++) & 0xFF;
    }

    /** Reads a number that is not negative, seven bits to a byte. */
    public long readVarLong() {
        if (offset + Long.BYTES > buffer.capacity()) {
            return readVarLongByBytes();
        }
        // Lengths are too random for branches, so all bytes are gathered at once.
        long word = buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN);
        long lastBytes = ~word & 0x8080808080808080L;
        if (lastBytes == 0) {
            return readVarLongByBytes();
        }
        int count = (Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1;
        require(count);
        offset += count;
        long bits = word & (lastBytes ^ (lastBytes - 1));
        bits = (bits & 0x007F007F007F007FL) | ((bits & 0x7F007F007F007F00L) >>> 1);
        bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x3FFF00003FFF0000L) >>> 2);
        return (bits & 0x000000000FFFFFFFL) | ((bits & 0x0FFFFFFF00000000L) >>> 4);
    }

    private long readVarLongByBytes() {
        long value = 0;
        for (int shift = 0; shift < 63; shift += 7) {
            int next = readByte();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedDataException("a number has more than 63 bits");
    }

    public int readVarInt() {
        long value = readVarLong();
        if (value > Integer.MAX_VALUE) {
            throw new MalformedDataException("a number has more than 31 bits");
        }
        return (int) value;
    }

    /** Reads {@code count} bytes, at most eight, as a little-endian number. */
    public long readWord(int count) {
        require(count);
        long word = 0;
        if (offset + Long.BYTES <= buffer.capacity()) {
            word = buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN) & (-1L >>> (Long.SIZE - count * Byte.SIZE));
        } else {
            for (int i = 0; i < count; i++) {
                word |= (buffer.getByte(offset + i) & 0xFFL) << (i * Byte.SIZE);
            }
        }
        offset += count;
        return word;
    }

    /** Picks the constant that a stored code names. */
    public static <T> T constant(T[] values, int code) {
        if (code >= values.length) {
            throw new MalformedDataException("unknown code " + code);
        }
        return values[code];
    }

    private void require(int count) {
        if (count > limit - offset) {
            throw new MalformedDataException("a record is cut short");
        }
    }
}
