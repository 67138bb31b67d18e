package halyard.history;

import halyard.events.EventBlock;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the ranges up to the runs after a restart or a spike, a page of the log at a time. Other threads read the pages,
 * so the indexer never waits for one that is in the archive.
 */
final class RangesCatchUp {
    private static final long RETRY_NS = 1_000_000_000;

    private final Storage storage;
    private final EventLog log;
    private final IdRanges ranges;
    private final EntryScanner scanner;
    private final ExpandableArrayBuffer page = new ExpandableArrayBuffer();
    private boolean reading;
    private long pageStart;
    private int pageLength;
    private long stalledAtRepairs = -1;
    private long retryNs;

    RangesCatchUp(Storage storage, EventLog log, IdHasher hasher, IdRanges ranges) {
        this.storage = storage;
        this.log = log;
        this.ranges = ranges;
        scanner = new EntryScanner(hasher, ranges::add);
    }

    /** A job for the indexer's thread, or null while its page is being read. The log is durable up to the limit. */
    @Nullable
    Job nextJob(long limit, boolean rests) {
        if (pageLength > 0) {
            return new Scan(limit, rests);
        }
        if (!reading && (stalledAtRepairs != log.repair.repairs() || storage.loop.nanoTime() >= retryNs)) {
            reading = true;
            log.pages.read(ranges.end(), 0, 2 * storage.settings.chunkBytes(), this::onPage);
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
        private final long limit;

        /** The lane rests between two steps, so that all replicas don't take a core each when a spike ends. */
        private boolean owesRest;

        Scan(long limit, boolean rests) {
            owesRest = rests;
            this.limit = limit;
        }

        @Override
        public boolean step() {
            if (owesRest) {
                owesRest = false;
                return false;
            }
            for (int block = 0;
                    block < Math.min(pageLength, limit - pageStart);
                    block += EventBlock.length(page, block)) {
                ranges.beginBlock(pageStart + block, EventBlock.length(page, block));
                scanner.scan(page, block, pageStart + block);
            }
            ranges.flush();
            return true;
        }

        @Override
        public void end(boolean complete) {
            pageLength = 0;
        }
    }
}
