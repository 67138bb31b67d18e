package halyard.orders;

import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A reusable cursor that writes what {@link ByteReader} reads. */
public final class ByteWriter {
    private MutableDirectBuffer buffer = new UnsafeBuffer();
    private int offset;

    public ByteWriter wrap(MutableDirectBuffer buffer, int offset) {
        this.buffer = buffer;
        this.offset = offset;
        return this;
    }

    public int offset() {
        return offset;
    }

    public void writeByte(int value) {
        buffer.putByte(offset++, (byte) value);
    }

    public void writeVarLong(long value) {
        long rest = value;
        while (rest >= 0x80) {
            writeByte((int) rest | 0x80);
            rest >>>= 7;
        }
        writeByte((int) rest);
    }

    /** Writes the low {@code count} bytes of a word. Up to seven bytes after them may be overwritten too. */
    public void writeWord(long word, int count) {
        buffer.putLong(offset, word, ByteOrder.LITTLE_ENDIAN);
        offset += count;
    }
}
