package halyard.history;

import halyard.events.EventBlock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes runs from the log's files, for new blocks and for rebuilds alike. Its jobs run one at a time. */
final class BatchIndexer {
    private final Storage storage;
    private final IdHasher hasher;
    private final Runs runs;
    private final IdFilter filter;
    private final CounterMarks marks;
    private final LogReader reader;
    private final EntryScanner scanner;
    private final Batch batch;

    private @Nullable IoBuffer output;

    BatchIndexer(Storage storage, Segments segments, IdHasher hasher, Runs runs, IdFilter filter, CounterMarks marks) {
        this.storage = storage;
        this.hasher = hasher;
        this.runs = runs;
        this.filter = filter;
        this.marks = marks;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());
        scanner = new EntryScanner(hasher, marks::raise);
        batch = new Batch(storage.settings.batchEntries() + EntryScanner.MAX_ENTRIES);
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
                while (written < batch.count()) {
                    if (writer.add(batch.hash(written), batch.place(written++))) {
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

    private RunWriter prepare(Runs.Hole hole) {
        scanner.resume(hole.instrument());
        long end = scan(hole.start(), hole.end());
        batch.sort();
        addToFilter();
        if (output == null) {
            output = storage.allocate(storage.settings.chunkBytes());
        }
        return new RunWriter(storage, hasher, output, hole.start(), end, batch.count(), scanner.instrument(), 0);
    }

    private long scan(long start, long limit) {
        long end = Math.min(limit, start + storage.settings.batchBytes());
        long offset = start;
        batch.clear();
        while (offset < end && batch.count() <= storage.settings.batchEntries()) {
            int block = reader.load(offset);
            scanner.scan(reader.buffer(), block, offset);
            batch.add(scanner);
            offset += EventBlock.length(reader.buffer(), block);
        }
        reader.close();
        marks.flush();
        return offset;
    }

    /** The batch is sorted, so this is one sweep through the filter. */
    private void addToFilter() {
        for (int i = 0; i < batch.count(); i++) {
            filter.add(batch.hash(i));
        }
    }
}
