package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;

/** Serves pages of blocks: from the tail in the next turn, or from the files. Those that need the archive wait apart. */
final class PageReads {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final long MAX_QUEUED_NS = 1_000_000_000;

    /** Asks for the blocks from an offset, or from a position or a time if that is above 0. */
    record Request(long offset, long position, long timeMicros, int maxLength, PageCallback then, long expiresNs) {
        boolean isForSamePage(Request other) {
            return offset == other.offset
                    && position == other.position
                    && timeMicros == other.timeMicros
                    && maxLength == other.maxLength;
        }
    }

    private final Storage storage;
    private final Tail tail;
    private final Segments segments;
    private final ArrayDeque<Request> fresh = new ArrayDeque<>();
    private final MutableDirectBuffer memoryPage = new ExpandableArrayBuffer();
    private final FilePages recent;
    private final FilePages archived;

    PageReads(Storage storage, Segments segments, Tail tail, LogRepair repair) {
        this.storage = storage;
        this.tail = tail;
        this.segments = segments;
        archived = new FilePages(storage, segments, repair, null);
        recent = new FilePages(storage, segments, repair, archived);
    }

    void read(long offset, long position, int maxLength, PageCallback then) {
        add(offset, position, 0, maxLength, then);
    }

    void readLastBefore(long timeMicros, PageCallback then) {
        add(0, 0, timeMicros, 1, then);
    }

    private void add(long offset, long position, long timeMicros, int maxLength, PageCallback then) {
        long expiresNs = storage.loop.nanoTime() + MAX_QUEUED_NS;
        fresh.add(new Request(offset, position, timeMicros, Math.min(maxLength, MAX_PAGE_BYTES), then, expiresNs));
        storage.loop.wake();
    }

    void work(long nowNs) {
        for (int left = fresh.size(); left > 0; left--) {
            Request request = fresh.remove();
            long offset = offsetInTail(request);
            if (offset < tail.start() && tail.start() > 0 && request.offset >= 0 && !mayNeedMissing(request)) {
                recent.add(request);
            } else {
                storage.loop.wake(); // The caller may already have done its part of this turn.
                int length = copyFromTail(offset, request.maxLength);
                int failure = mayNeedMissing(request) ? PageCallback.UNAVAILABLE : PageCallback.NO_BLOCK;
                request.then.onPage(offset, memoryPage, length < 0 ? failure : length);
            }
        }
        recent.work(tail.start(), nowNs);
        archived.work(tail.start(), nowNs);
    }

    /** Below the tail's start, if it is not there. */
    private long offsetInTail(Request request) {
        if (request.timeMicros > 0) {
            return Math.max(0, tail.findBefore(request.timeMicros));
        }
        return request.position > 0 && tail.end() > 0 ? tail.find(request.position) : request.offset;
    }

    private boolean mayNeedMissing(Request request) {
        Missing missing = segments.missing();
        return (request.position > 0 || request.timeMicros > 0)
                ? missing.length() > 0
                : missing.includes(request.offset);
    }

    private int copyFromTail(long offset, int maxLength) {
        int length = tail.copy(offset, memoryPage, 0, maxLength);
        if (length == 0 && offset < tail.end()) {
            int block = tail.load(offset);
            return tail.copy(offset, memoryPage, 0, EventBlock.length(tail.buffer(), block));
        }
        return length;
    }
}
