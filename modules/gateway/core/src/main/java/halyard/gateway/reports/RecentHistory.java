package halyard.gateway.reports;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The latest blocks of a shard, in slices. The oldest slice is reused for the newest. */
final class RecentHistory {
    private static final class Slice {
        final UnsafeBuffer blocks;
        Place start;
        int length;

        private Slice(int capacity, Place start) {
            this.blocks = new UnsafeBuffer(new byte[capacity]);
            this.start = start;
        }
    }

    private static final int MAX_SLICE_BYTES = 64 << 10;

    private final ArrayDeque<Slice> slices = new ArrayDeque<>();
    private final int sliceBytes;
    private final int sliceCount;
    private @Nullable Slice newest;

    RecentHistory(int capacity) {
        sliceBytes = Math.max(EventBlock.MAX_LENGTH, Math.min(MAX_SLICE_BYTES, capacity / 2));
        sliceCount = Math.max(2, capacity / sliceBytes);
    }

    /** Adds the block that {@code live} is about to read. */
    void append(DirectBuffer buffer, int block, Scan live) {
        int length = EventBlock.length(buffer, block);
        Slice slice = newest;
        if (slice == null || slice.length + length > sliceBytes) {
            slice = slices.size() < sliceCount ? new Slice(sliceBytes, live.place()) : slices.remove();
            slice.start = live.place();
            slice.length = 0;
            slices.add(slice);
            newest = slice;
        }
        slice.blocks.putBytes(slice.length, buffer, block, length);
        slice.length += length;
    }

    boolean reaches(Place place) {
        return !slices.isEmpty() && place.isReachedFrom(slices.getFirst().start);
    }

    /** The slice with what comes next after a place that it {@link #reaches}. */
    Stretch stretchAt(Place place) {
        Slice found = slices.getFirst();
        for (Slice slice : slices) {
            found = place.isReachedFrom(slice.start) ? slice : found;
        }
        return new Stretch(found.start, found.blocks, 0, found.length);
    }
}
