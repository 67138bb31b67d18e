package halyard.gateway.uplink;

import halyard.events.EventBlock;
import halyard.events.SkippedBlocks;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The followers of a {@link SharedStream} that have no topics. They skip its blocks as one, so a block costs nothing for each. */
final class RestingWorkers {
    private final List<WorkerStream> workers = new ArrayList<>();
    private final SkippedBlocks skipped = new SkippedBlocks();
    private final UnsafeBuffer excerpt = new UnsafeBuffer(new byte[SkippedBlocks.MAX_EXCERPT_LENGTH]);

    boolean areBehind() {
        return skipped.span() > 0;
    }

    /** Takes those of the list that can rest at the stream's offset. */
    void takeFrom(List<WorkerStream> active, long offset) {
        catchUp();
        for (int i = active.size() - 1; i >= 0; i--) {
            if (active.get(i).canRestAt(offset)) {
                active.get(i).isResting = true;
                workers.add(active.remove(i));
            }
        }
    }

    void giveBack(WorkerStream worker, List<WorkerStream> active) {
        catchUp();
        workers.remove(worker);
        worker.isResting = false;
        active.add(worker);
    }

    void giveAllBack(List<WorkerStream> active) {
        while (!workers.isEmpty()) {
            giveBack(workers.get(0), active);
        }
    }

    void skip(DirectBuffer blocks, int start, int end) {
        for (int block = start; block < end && !workers.isEmpty(); block += EventBlock.length(blocks, block)) {
            if (!skipped.hasRoomFor(blocks, block)) {
                catchUp();
            }
            skipped.add(blocks, block);
        }
    }

    private void catchUp() {
        int span = skipped.span();
        if (span > 0) {
            int length = skipped.take(excerpt, 0);
            for (int i = 0; i < workers.size(); i++) {
                workers.get(i).takeEmptyExcerpt(excerpt, length, span);
            }
        }
    }
}
