package halyard.history;

import halyard.events.EventBlock;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the ranges up with the log, a page at a time. Other threads fetch the pages that the local files lack, so the ranges' own never
 * waits for the archive.
 */
final class RangesCatchUp {
    private static final long RETRY_NS = 1_000_000_000;

    private final Storage storage;
    private final EventLog log;
    private final IdRanges ranges;
    private final EntryScanner scanner;
    private final LogReader reader;
    private final int pageBytes;
    private final ExpandableArrayBuffer page = new ExpandableArrayBuffer();
    private long unreadableAt = -1;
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
        reader = new LogReader(storage, log.segments, storage.settings.chunkBytes());
        pageBytes = 8 * storage.settings.chunkBytes();
    }

    /** A job for the ranges' thread, or null while its page is being read. The log is durable up to the limit. */
    @Nullable
    Job nextJob(long limit) {
        if (pageLength > 0) {
            return new ScanOfPage(limit);
        }
        Missing missing = log.segments.missing();
        long from = ranges.end();
        if (!reading && from != unreadableAt && !missing.includes(from)) {
            long end = Math.min(limit, from + pageBytes);
            return new ScanOfFiles(from < missing.start() ? Math.min(end, missing.start()) : end);
        }
        if (!reading && (stalledAtRepairs != log.repair.repairs() || storage.loop.nanoTime() >= retryNs)) {
            reading = true;
            log.pages.read(ranges.end(), 0, pageBytes, this::onPage);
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

    private void add(DirectBuffer buffer, int block, long offset) {
        ranges.beginBlock(offset, EventBlock.length(buffer, block));
        scanner.scan(buffer, block, offset);
    }

    private final class ScanOfFiles implements Job {
        private final long limit;

        ScanOfFiles(long limit) {
            this.limit = limit;
        }

        @Override
        public boolean step() {
            try {
                while (ranges.added() < limit) {
                    int block = reader.load(ranges.added());
                    add(reader.buffer(), block, ranges.added());
                }
            } finally {
                reader.close();
                ranges.flush();
            }
            return true;
        }

        @Override
        public void end(boolean complete) {
            unreadableAt = complete ? -1 : ranges.added();
        }
    }

    private final class ScanOfPage implements Job {
        private final long limit;

        ScanOfPage(long limit) {
            this.limit = limit;
        }

        @Override
        public boolean step() {
            for (int block = 0;
                    block < Math.min(pageLength, limit - pageStart);
                    block += EventBlock.length(page, block)) {
                add(page, block, pageStart + block);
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
