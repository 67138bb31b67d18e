package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A stretch of the journal, read from its files. */
final class DiskWindow {
    private final SegmentFiles segments;
    private final ByteBuffer bytes;
    private final UnsafeBuffer view;
    private @Nullable DiskFile first;
    private @Nullable DiskFile second;
    private long start;
    private int length;

    DiskWindow(Disk disk, SegmentFiles segments, JournalSettings settings) {
        this.segments = segments;
        bytes = disk.allocateAligned(settings.maxTransfer());
        view = new UnsafeBuffer(bytes);
    }

    DirectBuffer buffer() {
        return view;
    }

    /** Picks the stretch that begins with an offset's block. */
    void aimAt(long offset) {
        start = offset & -Disk.BLOCK_SIZE;
        length = 0;
        first = segments.fileFor(start);
        second = segments.fileFor(start + segments.roomAfter(start));
    }

    /** Blocks. The stretch is shorter where a file is short or missing. */
    void read() {
        int inFirst = (int) Math.min(bytes.capacity(), segments.roomAfter(start));
        if (first != null) {
            length = first.read(segments.positionOf(start), bytes.clear().limit(inFirst));
        }
        if (second != null && length == inFirst && inFirst < bytes.capacity()) {
            length += second.read(0, bytes.clear().position(inFirst));
        }
    }

    boolean covers(long offset, int bytesWanted) {
        return offset >= start && offset + bytesWanted <= start + length;
    }

    /** Where the batch for an offset lies in {@link #buffer}, or -1 if it is not here whole and intact. */
    int find(long offset, Batch checker) {
        long index = offset - start;
        return index >= 0 && index < length && checker.isIntact(view, (int) index, length, offset) ? (int) index : -1;
    }
}
