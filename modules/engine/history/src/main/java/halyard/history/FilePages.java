package halyard.history;

import halyard.events.EventBlock;
import halyard.history.PageReads.Request;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads pages of blocks from the log's files, one at a time, on a thread of its own. */
final class FilePages {
    private final Storage storage;
    private final LogRepair repair;
    private final @Nullable FilePages forArchive;
    private final LogReader reader;
    private final BlockFinder finder;
    private final Lane lane;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    private final MutableDirectBuffer page = new ExpandableArrayBuffer();
    private @Nullable Request running;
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
    void work(long filesEnd) {
        if (!lane.isBusy() && !waiting.isEmpty()) {
            running = waiting.remove();
            limit = filesEnd;
            lane.start();
        }
    }

    private void read() {
        Request request = Objects.requireNonNull(running);
        offset = request.offset();
        length = 0;
        try {
            if (request.position() > 0) {
                offset = finder.find(request.position(), limit);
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
            finder.verifyThrough(offset); // It may just be that no block starts there.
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
            Objects.requireNonNull(forArchive).add(request);
            storage.loop.wake();
            return;
        }
        if (damage != null && !damage.archived) {
            repair.report(damage.offset);
        }
        request.then().onPage(offset, page, length == 0 ? -1 : length);
    }
}
