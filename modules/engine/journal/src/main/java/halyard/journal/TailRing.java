package halyard.journal;

import halyard.runtime.Disk;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The journal's newest bytes. The start of the ring is mirrored past its end, so every batch lies in one piece. */
final class TailRing {
    private final UnsafeBuffer buffer;
    private final int capacity;
    private final int mirrored;
    private long start;

    TailRing(Disk disk, JournalSettings settings) {
        capacity = settings.memory();
        mirrored = settings.maxBatch();
        buffer = new UnsafeBuffer(disk.allocateAligned(capacity + BitUtil.align(mirrored, Disk.BLOCK_SIZE)));
    }

    DirectBuffer buffer() {
        return buffer;
    }

    int capacity() {
        return capacity;
    }

    /** The lowest offset that is still here. */
    long start() {
        return start;
    }

    void restartAt(long offset) {
        start = offset;
    }

    int indexOf(long offset) {
        return (int) offset & (capacity - 1);
    }

    void put(long offset, DirectBuffer from, int at, int length) {
        int index = indexOf(offset);
        int first = Math.min(length, capacity - index);
        copyIn(index, from, at, first);
        if (first < length) {
            copyIn(0, from, at + first, length - first);
        }
        start = Math.max(start, offset + length - capacity);
    }

    void get(long offset, MutableDirectBuffer into, int at, int length) {
        int index = indexOf(offset);
        int first = Math.min(length, capacity - index);
        into.putBytes(at, buffer, index, first);
        into.putBytes(at + first, buffer, 0, length - first);
    }

    private void copyIn(int index, DirectBuffer from, int at, int length) {
        buffer.putBytes(index, from, at, length);
        if (index < mirrored) {
            buffer.putBytes(capacity + index, from, at, Math.min(length, mirrored - index));
        }
    }
}
