package halyard.runtime;

import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Safe for many threads. */
public interface DiskFile extends AutoCloseable {
    long size();

    /** Fills the buffer from its position to its limit, or as far as the file goes. Returns the bytes read. */
    int read(long position, ByteBuffer into);

    /** Writes the whole of the buffer, from its position to its limit. */
    void write(long position, ByteBuffer from);

    /** Blocks until about this long after it last returned, for one writer at a time. A simulated file need not. */
    default void pace(long gapNs) {}

    void truncate(long size);

    /** Durably makes an empty file this many zeros, with their space, without writing them. False if that can't be done. */
    default boolean reserve(long size) {
        return false;
    }

    /** Makes the writes so far, and the size, survive a power cut. */
    void sync();

    @Override
    void close();
}
