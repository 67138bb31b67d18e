package halyard.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.concurrent.UnsafeBuffer;

/** Memory that is read and written in place, and that files can use. One thread at a time may take ranges of it. */
final class IoBuffer {
    final UnsafeBuffer view;

    private final ByteBuffer bytes;
    private final CRC32C crc = new CRC32C();

    IoBuffer(ByteBuffer bytes, int capacity) {
        this.bytes = bytes;
        this.view = new UnsafeBuffer(bytes, 0, capacity);
    }

    int capacity() {
        return view.capacity();
    }

    /** Valid until the next range or checksum. */
    ByteBuffer range(int offset, int length) {
        return bytes.limit(offset + length).position(offset);
    }

    int checksum(int offset, int length) {
        crc.reset();
        crc.update(range(offset, length));
        return (int) crc.getValue();
    }

    void zero() {
        view.setMemory(0, capacity(), (byte) 0);
    }
}
