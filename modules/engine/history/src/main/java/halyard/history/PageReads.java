package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves pages of blocks: from the tail in the next turn, or from the files, one at a time. */
final class PageReads {
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** Asks for the blocks from an offset, or from a position if that is above 0. */
    private record Request(long offset, long position, int maxLength, PageCallback then) {}

    private final Storage storage;
    private final Tail tail;
    private final LogRepair repair;
    private final LogReader reader;
    private final BlockFinder finder;
    private final Lane lane;
    private final ArrayDeque<Request> fresh = new ArrayDeque<>();
    private final ArrayDeque<Request> forDisk = new ArrayDeque<>();
    private final MutableDirectBuffer memoryPage = new ExpandableArrayBuffer();
    private final MutableDirectBuffer diskPage = new ExpandableArrayBuffer();
    private @Nullable Request running;
    private long diskLimit;
    private long diskOffset;
    private int diskLength;

    PageReads(Storage storage, Segments segments, Tail tail, LogRepair repair) {
        this.storage = storage;
        this.tail = tail;
        this.repair = repair;
        reader = new LogReader(storage, segments, storage.settings.chunkBytes());
        finder = new BlockFinder(segments, reader, storage.settings.chunkBytes() / 2);
        lane = new Lane(storage, "pages", this::readFromDisk, this::onRead);
    }

    void read(long offset, long position, int maxLength, PageCallback then) {
        fresh.add(new Request(offset, position, Math.min(maxLength, MAX_PAGE_BYTES), then));
        storage.loop.wake();
    }

    void work() {
        for (int left = fresh.size(); left > 0; left--) {
            Request request = fresh.remove();
            long offset = request.position > 0 && tail.end() > 0 ? tail.find(request.position) : request.offset;
            if (offset < tail.start() && tail.start() > 0 && request.offset >= 0) {
                forDisk.add(request);
            } else {
                storage.loop.wake(); // The caller may already have done its part of this turn.
                request.then.onPage(offset, memoryPage, copyFromTail(offset, request.maxLength));
            }
        }
        if (!lane.isBusy() && !forDisk.isEmpty()) {
            running = forDisk.remove();
            diskLimit = tail.start();
            lane.start();
        }
    }

    private int copyFromTail(long offset, int maxLength) {
        int length = tail.copy(offset, memoryPage, 0, maxLength);
        if (length == 0 && offset < tail.end()) {
            int block = tail.load(offset);
            return tail.copy(offset, memoryPage, 0, EventBlock.length(tail.buffer(), block));
        }
        return length;
    }

    private void readFromDisk() {
        Request request = Objects.requireNonNull(running);
        diskOffset = request.offset;
        diskLength = 0;
        if (request.position > 0) {
            diskOffset = finder.find(request.position, diskLimit);
        }
        try {
            copyFromDisk(request.maxLength);
        } catch (DamageException e) {
            if (diskLength > 0) {
                throw e;
            }
            finder.verifyThrough(diskOffset); // It may just be that no block starts there.
        }
    }

    private void copyFromDisk(int maxLength) {
        while (diskOffset + diskLength < diskLimit) {
            int block = reader.load(diskOffset + diskLength);
            int length = EventBlock.length(reader.buffer(), block);
            if (diskLength > 0 && diskLength + length > maxLength) {
                return;
            }
            diskPage.putBytes(diskLength, reader.buffer(), block, length);
            diskLength += length;
        }
    }

    private void onRead(@Nullable DamageException damage) {
        if (damage != null) {
            repair.report(damage.offset);
        }
        Objects.requireNonNull(running).then.onPage(diskOffset, diskPage, diskLength == 0 ? -1 : diskLength);
    }
}
