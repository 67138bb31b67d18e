package halyard.history;

import halyard.events.EventBlock;
import org.jspecify.annotations.Nullable;

/** Makes runs from the log's files, for new blocks and for rebuilds alike. Its jobs run one at a time. */
final class BatchIndexer {
    private final Storage storage;

    private final Runs runs;
    private final @Nullable IdFilter filter;
    private final @Nullable IdRanges ranges;
    private final LogReader reader;

    private final Batch batch;

    private @Nullable IoBuffer output;

    BatchIndexer(Storage storage, Segments segments, Runs runs, @Nullable IdFilter filter, @Nullable IdRanges ranges) {
        this.storage = storage;

        this.runs = runs;
        this.filter = filter;
        this.ranges = ranges;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());

        batch = new Batch(storage.settings.batchEntries() + EntryScanner.MAX_ENTRIES);
    }

    /** Indexes a batch from the start of a hole. */
    Job fill(Runs.Hole hole) {
        IdHasher hasher = runs.hasher();
        return new Job() {
            private @Nullable RunWriter writer;
            private @Nullable Run made;
            private int written;

            @Override
            public boolean step() {
                if (writer == null) {
                    writer = prepare(hole, hasher);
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
                    runs.add(made);
                }
            }
        };
    }

    private RunWriter prepare(Runs.Hole hole, IdHasher hasher) {
        var scanner = new EntryScanner(hasher, ranges == null ? null : ranges::add);
        scanner.resume(hole.instrument());
        long end = scan(scanner, hole.start(), hole.end());
        batch.sort();
        if (filter != null) {
            filter.add(batch, end);
        }
        if (output == null) {
            output = storage.allocate(storage.settings.chunkBytes());
        }
        var span = new Span(hole.start(), end, hole.instrument(), scanner.instrument());
        return new RunWriter(
                storage, output, new Run.Plan(Run.Kind.YOUNG, hasher, span, HashRange.ALL, batch.count(), 0));
    }

    private long scan(EntryScanner scanner, long start, long limit) {
        long end = Math.min(limit, start + storage.settings.batchBytes());
        long offset = start;
        batch.startAt(start);
        try {
            while (offset < end && batch.count() <= storage.settings.batchEntries()) {
                int block = reader.load(offset);
                int length = EventBlock.length(reader.buffer(), block);
                if (ranges != null) {
                    ranges.beginBlock(offset, length);
                }
                scanner.scan(reader.buffer(), block, offset);
                batch.add(scanner);
                offset += length;
            }
        } finally {
            reader.close();
            if (ranges != null) {
                ranges.flush();
            }
        }
        return offset;
    }
}
