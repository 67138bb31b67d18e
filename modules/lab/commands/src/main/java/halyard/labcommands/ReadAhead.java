package halyard.labcommands;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses a flow's next rows on another thread while the caller works on the last. */
final class ReadAhead {
    private static final int BATCH_ROWS = 4096;

    /** Some rows, and what ended the flow after them, if anything did. */
    private static final class Batch {
        final FlowRow[] rows = Stream.generate(FlowRow::new).limit(BATCH_ROWS).toArray(FlowRow[]::new);
        int count;

        @Nullable
        RuntimeException failure;
    }

    private final FlowSource flow;
    private Batch current = new Batch();
    private CompletableFuture<Batch> coming;
    private boolean last;
    private int taken;

    ReadAhead(FlowSource flow) {
        this.flow = flow;
        coming = fillLater(new Batch());
    }

    /** Puts rows in the array, valid until the next call, and returns how many. That is 0 at the end. */
    int next(FlowRow[] into) {
        if (taken == current.count && !last) {
            Batch used = current;
            current = coming.join();
            taken = 0;
            last = current.count < BATCH_ROWS;
            coming = last ? coming : fillLater(used);
        }
        int count = Math.min(into.length, current.count - taken);
        if (count == 0 && current.failure != null) {
            throw current.failure;
        }
        for (int i = 0; i < count; i++) {
            into[i] = current.rows[taken++];
        }
        return count;
    }

    private CompletableFuture<Batch> fillLater(Batch batch) {
        return CompletableFuture.supplyAsync(() -> {
            batch.count = 0;
            try {
                while (batch.count < BATCH_ROWS && flow.next(batch.rows[batch.count])) {
                    batch.count++;
                }
            } catch (RuntimeException e) {
                batch.failure = e;
            }
            return batch;
        });
    }
}
