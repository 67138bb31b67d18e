package halyard.history;

import halyard.events.EventBlock;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Makes runs from the log's files, for new blocks and for rebuilds alike. Its jobs run one at a time. */
final class BatchIndexer {
    private final Storage storage;

    private final Runs runs;
    private final @Nullable IdFilter filter;
    private final LogReader reader;

    private final Batch batch;

    private @Nullable IoBuffer output;

    BatchIndexer(Storage storage, Segments segments, Runs runs, @Nullable IdFilter filter) {
        this.storage = storage;

        this.runs = runs;
        this.filter = filter;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());

        batch = new Batch(storage.settings.batchEntries() + EntryScanner.MAX_ENTRIES);
    }

    /** Indexes a batch from the start of a hole. Its IDs go to the ranges too, if those are given. */
    Job fill(Runs.Hole hole, @Nullable IdRanges ranges) {
        return fill(hole, ranges, ranges == null ? null : ranges::add, end -> {});
    }

    /** The same, while the ranges lag. */
    Job fillAheadOfRanges(Runs.Hole hole, LatestStems stems) {
        StemMarks marks = stems.toRaiseFrom(hole.start());
        return marks == null ? fill(hole, null) : fill(hole, null, (account, id) -> marks.raise(id), stems::onRaisedTo);
    }

    private Job fill(
            Runs.Hole hole,
            @Nullable IdRanges ranges,
            EntryScanner.@Nullable IdListener listener,
            LongConsumer onFilledTo) {
        IdHasher hasher = runs.hasher();
        return new Job() {
            private @Nullable RunWriter writer;
            private @Nullable Run made;
            private int written;

            @Override
            public boolean step() {
                if (writer == null) {
                    writer = prepare(hole, hasher, new EntryScanner(hasher, listener), ranges);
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
                    onFilledTo.accept(made.end);
                    runs.add(made);
                }
            }
        };
    }

    private RunWriter prepare(Runs.Hole hole, IdHasher hasher, EntryScanner scanner, @Nullable IdRanges ranges) {
        scanner.resume(hole.instrument());
        long end = scan(scanner, ranges, hole.start(), hole.end());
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

    private long scan(EntryScanner scanner, @Nullable IdRanges ranges, long start, long limit) {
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
