package halyard.history;

import halyard.events.EventBlock;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the counter marks up to the runs after a restart, a page of the log at a time. Other threads read the pages,
 * so the indexer never waits for one that is in the archive.
 */
final class MarksCatchUp {
    private static final long RETRY_NS = 1_000_000_000;

    private final Storage storage;
    private final EventLog log;
    private final CounterMarks marks;
    private final EntryScanner scanner;
    private final ExpandableArrayBuffer page = new ExpandableArrayBuffer();
    private boolean reading;
    private long pageStart;
    private int pageLength;
    private long stalledAtRepairs = -1;
    private long retryNs;

    MarksCatchUp(Storage storage, EventLog log, IdHasher hasher, CounterMarks marks) {
        this.storage = storage;
        this.log = log;
        this.marks = marks;
        scanner = new EntryScanner(hasher, marks::raise);
    }

    /** A job for the indexer's thread, or null while its page is being read. */
    @Nullable
    Job nextJob() {
        if (pageLength > 0) {
            return new Scan();
        }
        if (!reading && (stalledAtRepairs != log.repair.repairs() || storage.loop.nanoTime() >= retryNs)) {
            reading = true;
            log.pages.read(marks.end(), 0, 2 * storage.settings.chunkBytes(), this::onPage);
        }
        return null;
    }

    private void onPage(long offset, DirectBuffer blocks, int length) {
        reading = false;
        if (length <= 0) {
            stalledAtRepairs = log.repair.repairs();
            retryNs = storage.loop.nanoTime() + RETRY_NS;
            return;
        }
        page.putBytes(0, blocks, 0, length);
        pageStart = offset;
        pageLength = length;
        storage.loop.wake();
    }

    private final class Scan implements Job {
        @Override
        public boolean step() {
            for (int block = 0; block < pageLength; block += EventBlock.length(page, block)) {
                scanner.scan(page, block, pageStart + block);
            }
            marks.flush();
            return true;
        }

        @Override
        public void end(boolean complete) {
            marks.cover(pageStart, pageStart + pageLength);
            pageLength = 0;
        }
    }
}
