package halyard.history;

import halyard.events.EventBlock;
import halyard.history.PageReads.Request;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of blocks from the log's files, one at a time, on a thread of its own. While the archive keeps it waiting,
 * requests fail, and their blocks are fetched from a peer for the retry.
 */
final class FilePages {
    private static final int MAX_LATE_PAGES = 8;

    /** One that came from the archive after its request had failed. */
    private record LatePage(Request request, long offset, UnsafeBuffer blocks) {}

    private final Storage storage;
    private final LogRepair repair;
    private final @Nullable FilePages forArchive;
    private final LogReader reader;
    private final BlockFinder finder;
    private final Lane lane;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private final MutableDirectBuffer page = new ExpandableArrayBuffer();
    private final ArrayDeque<LatePage> late = new ArrayDeque<>();
    private @Nullable Request running;
    private boolean overdue;
    private long limit;
    private long offset;
    private int length;

    /** Passes the requests that need the archive to {@code forArchive}, or reads that itself if there is none. */
    FilePages(Storage storage, Segments segments, LogRepair repair, @Nullable FilePages forArchive) {
        this.storage = storage;
        this.repair = repair;
        this.forArchive = forArchive;
        int chunk = storage.settings.chunkBytes();
        reader = forArchive == null
                ? LogReader.withArchive(storage, segments, chunk)
                : new LogReader(storage, segments, chunk);
        finder = new BlockFinder(segments, reader, chunk / 2);
        lane = new Lane(storage, forArchive == null ? "archive-pages" : "pages", this::read, this::onRead);
        if (forArchive == null) {
            lane.onArchive();
        }
    }

    void add(Request request) {
        waiting.add(request);
    }

    /** The files are read only below {@code filesEnd}. */
    void work(long filesEnd, long nowNs) {
        if (forArchive == null && !overdue && lane.isOverdue()) {
            overdue = true;
            fail(Objects.requireNonNull(running));
        }
        while (!waiting.isEmpty() && (overdue || nowNs >= waiting.element().expiresNs())) {
            fail(waiting.remove());
        }
        if (!lane.isBusy() && !waiting.isEmpty()) {
            running = waiting.remove();
            limit = filesEnd;
            lane.start();
        }
    }

    /** Takes a request that has met an archived block. */
    private void takeOver(Request request, long archivedOffset) {
        storage.loop.wake();
        for (LatePage each : late) {
            if (each.request.isForSamePage(request)) {
                late.remove(each);
                request.then().onPage(each.offset, each.blocks, each.blocks.capacity());
                return;
            }
        }
        if (overdue) {
            repair.report(archivedOffset);
        }
        add(request);
    }

    private void fail(Request request) {
        storage.loop.wake(); // The caller may already have done its part of this turn.
        request.then().onPage(request.offset(), new UnsafeBuffer(), PageCallback.UNAVAILABLE);
    }

    private void keepForRetry(Request request) {
        if (late.size() == MAX_LATE_PAGES) {
            late.remove();
        }
        byte[] blocks = new byte[length];
        page.getBytes(0, blocks);
        late.add(new LatePage(request, offset, new UnsafeBuffer(blocks)));
    }

    private void read() {
        Request request = Objects.requireNonNull(running);
        offset = request.offset();
        length = 0;
        try {
            if (request.position() > 0) {
                offset = finder.find(request.position(), limit);
            } else if (request.timeMicros() > 0) {
                offset = finder.findBefore(request.timeMicros(), limit);
            }
            copyOrExplain(request.maxLength());
        } finally {
            reader.close();
        }
    }

    private void copyOrExplain(int maxLength) {
        try {
            copy(maxLength);
        } catch (DamageException e) {
            if (length > 0 || e.archived) {
                throw e;
            }
            // Only a good block across the offset proves that none starts there. Otherwise the failure has passed.
            if (!finder.isInsideBlock(offset)) {
                copy(maxLength);
            }
        }
    }

    private void copy(int maxLength) {
        while (offset + length < limit) {
            int block = reader.load(offset + length);
            int blockLength = EventBlock.length(reader.buffer(), block);
            if (length > 0 && length + blockLength > maxLength) {
                return;
            }
            page.putBytes(length, reader.buffer(), block, blockLength);
            length += blockLength;
        }
    }

    private void onRead(@Nullable DamageException damage) {
        Request request = Objects.requireNonNull(running);
        if (damage != null && damage.archived && length == 0) {
            Objects.requireNonNull(forArchive).takeOver(request, damage.offset);
            return;
        }
        if (damage != null && !damage.archived) {
            repair.report(damage.offset);
        }
        if (!overdue) {
            int failure = damage == null ? PageCallback.NO_BLOCK : PageCallback.UNAVAILABLE;
            request.then().onPage(offset, page, length == 0 ? failure : length);
        } else if (length > 0) {
            keepForRetry(request);
        }
        overdue = false;
    }
}
