package halyard.history;

import halyard.events.EventBlock;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes runs from the log's files, for new blocks and for rebuilds alike. Its jobs run one at a time. */
final class BatchIndexer {
    private static final int INDEX_BITS = Long.SIZE - IdHasher.BITS;
    private static final int DIGIT_BITS = 11;

    private final Storage storage;
    private final IdHasher hasher;
    private final Runs runs;
    private final IdFilter filter;
    private final CounterMarks marks;
    private final LogReader reader;
    private final EntryScanner scanner;
    private @Nullable IoBuffer output;
    /** Each is a hash, above the index of its place. */
    private long[] keys = {};

    private long[] spareKeys = {};
    private long[] places = {};
    private int count;

    BatchIndexer(Storage storage, Segments segments, IdHasher hasher, Runs runs, IdFilter filter, CounterMarks marks) {
        this.storage = storage;
        this.hasher = hasher;
        this.runs = runs;
        this.filter = filter;
        this.marks = marks;
        reader = new LogReader(storage, segments, storage.settings.chunkBytes());
        scanner = new EntryScanner(hasher, marks::raise);
    }

    /** Indexes a batch from the start of a hole. */
    Job fill(Runs.Hole hole) {
        return new Job() {
            private @Nullable RunWriter writer;
            private @Nullable Run made;
            private int written;

            @Override
            public boolean step() {
                if (writer == null) {
                    writer = prepare(hole);
                }
                while (written < count) {
                    long key = keys[written++];
                    if (writer.add(key >>> INDEX_BITS, places[(int) key & ((1 << INDEX_BITS) - 1)])) {
                        return false;
                    }
                }
                made = writer.finish();
                return true;
            }

            @Override
            public void end(boolean complete) {
                if (made != null) {
                    runs.replace(List.of(), made);
                    marks.cover(made.start, made.end);
                }
            }
        };
    }

    /** Brings the marks a batch nearer to the runs, after a restart. */
    Job catchUpMarks() {
        long start = marks.end();
        long limit = runs.end();
        return new Job() {
            private long reached = start;

            @Override
            public boolean step() {
                reached = scan(start, limit);
                return true;
            }

            @Override
            public void end(boolean complete) {
                marks.cover(start, reached);
            }
        };
    }

    private RunWriter prepare(Runs.Hole hole) {
        scanner.resume(hole.instrument());
        long end = scan(hole.start(), hole.end());
        sort();
        for (int i = 0; i < count; i++) {
            filter.add(keys[i] >>> INDEX_BITS);
        }
        if (output == null) {
            output = storage.allocate(storage.settings.chunkBytes());
        }
        return new RunWriter(storage, hasher, output, hole.start(), end, count, scanner.instrument());
    }

    private long scan(long start, long limit) {
        long end = Math.min(limit, start + storage.settings.batchBytes());
        long offset = start;
        count = 0;
        while (offset < end && count <= storage.settings.batchEntries()) {
            int block = reader.load(offset);
            scanner.scan(reader.buffer(), block, offset);
            offset += EventBlock.length(reader.buffer(), block);
            makeRoom(count + scanner.count);
            for (int i = 0; i < scanner.count; i++, count++) {
                keys[count] = scanner.hashes[i] << INDEX_BITS | count;
                places[count] = scanner.places[i];
            }
        }
        return offset;
    }

    private void makeRoom(int needed) {
        if (needed > keys.length) {
            int length = Math.min(4 * needed, storage.settings.batchEntries() + EntryScanner.MAX_ENTRIES);
            keys = Arrays.copyOf(keys, length);
            places = Arrays.copyOf(places, length);
            spareKeys = new long[length];
        }
    }

    /** A radix sort by hash. */
    private void sort() {
        int mask = (1 << DIGIT_BITS) - 1;
        for (int shift = INDEX_BITS; shift < Long.SIZE; shift += DIGIT_BITS) {
            long[] from = keys;
            long[] to = spareKeys;
            int[] starts = new int[mask + 2];
            for (int i = 0; i < count; i++) {
                starts[((int) (from[i] >>> shift) & mask) + 1]++;
            }
            for (int digit = 0; digit < mask; digit++) {
                starts[digit + 1] += starts[digit];
            }
            for (int i = 0; i < count; i++) {
                to[starts[(int) (from[i] >>> shift) & mask]++] = from[i];
            }
            keys = to;
            spareKeys = from;
        }
    }
}
