package halyard.orders;

import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that writes what {@link ByteReader} reads. It stores whole words, so the buffer's next few bytes may
 * be overwritten too. While it is in use, nothing else may make its buffer grow.
 */
public final class ByteWriter {
    private static final long CONTINUED = 0x8080808080808080L;

    private MutableDirectBuffer buffer = new UnsafeBuffer();
    private byte @Nullable [] array;
    private long address;
    private int lastWord = -1;
    private int offset;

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
        long bytes = SevenBits.spread(value);
        if (value >>> SevenBits.IN_A_WORD != 0) {
            writeWord(bytes | CONTINUED, Long.BYTES);
            writeByte((int) (value >>> SevenBits.IN_A_WORD));
            return;
        }
        int count = SevenBits.usedBytes(bytes);
        writeWord(bytes | (CONTINUED >>> Byte.SIZE) >>> ((Long.BYTES - count) * Byte.SIZE), count);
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
        for (int at = from; at < to; at += Long.BYTES) {
            writeWord(in.peekWord(at - in.offset()), Math.min(Long.BYTES, to - at));
        }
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
