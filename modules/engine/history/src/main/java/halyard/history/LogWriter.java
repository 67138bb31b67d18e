package halyard.history;

import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tail to disk. Each write is synced at once and is about a chunk long, so the page cache never holds a big
 * flush that would delay the journals on the same disk.
 */
final class LogWriter {
    private static final int MAX_CHUNKS_PER_SYNC = 4;
    private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

    private final Storage storage;
    private final Segments segments;
    private final Tail tail;
    private final Lane lane;
    private final List<Tail.Chunk> chunks = new ArrayList<>();
    private @Nullable DiskFile file;
    private long durableEnd;
    private long writingEnd;
    private long wantedEnd;
    private long dueNs;
    private long syncEnd;
    private @Nullable Runnable afterSync;

    LogWriter(Storage storage, Segments segments, Tail tail) {
        this.storage = storage;
        this.segments = segments;
        this.tail = tail;
        durableEnd = tail.end();
        lane = new Lane(storage, "log", this::write, damage -> durableEnd = writingEnd);
    }

    long durableEnd() {
        return durableEnd;
    }

    /** All must be durable. */
    void skipTo(long offset) {
        durableEnd = offset;
    }

    void sync(Runnable then) {
        if (afterSync != null) {
            throw new IllegalStateException("history is already being synced");
        }
        afterSync = then;
        syncEnd = tail.end();
        hurry(syncEnd);
        storage.loop.wake();
    }

    /** Writes up to this offset without waiting for a chunk to fill. */
    void hurry(long offset) {
        wantedEnd = Math.max(wantedEnd, offset);
        startIfDue();
    }

    void work(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = nowNs + MAX_WAIT_NS;
            wantedEnd = tail.end();
        }
        startIfDue();
        Runnable then = afterSync;
        if (then != null && durableEnd >= syncEnd) {
            afterSync = null;
            storage.loop.wake(); // The caller may already have done its part of this turn.
            then.run();
        }
    }

    void startIfDue() {
        if (lane.isBusy() || (wantedEnd <= durableEnd && tail.end() - durableEnd < storage.settings.chunkBytes())) {
            return;
        }
        chunks.clear();
        writingEnd = durableEnd;
        while (writingEnd < tail.end() && chunks.size() < MAX_CHUNKS_PER_SYNC) {
            Tail.Chunk chunk = tail.chunkAt(writingEnd);
            chunks.add(chunk);
            writingEnd = chunk.end();
        }
        lane.start();
    }

    private void write() {
        DiskFile target = fileWithRoom();
        long fileStart = segments.startOfFileWith(durableEnd);
        long offset = durableEnd;
        for (int i = 0; i < chunks.size(); i++) {
            Tail.Chunk chunk = chunks.get(i);
            long end = i + 1 < chunks.size() ? chunk.end() : writingEnd; // The last chunk may still be growing.
            ByteBuffer bytes = chunk.memory.range((int) (offset - chunk.start), (int) (end - offset));
            target.write(Segments.positionInFile(fileStart, offset), bytes);
            offset = end;
        }
        target.sync();
    }

    private DiskFile fileWithRoom() {
        long last = segments.startOfFileWith(durableEnd);
        if (last < segments.missing().end()
                || segments.stubs.end() == durableEnd
                || durableEnd - last >= storage.settings.segmentBytes()) {
            if (file != null) {
                storage.close(file);
            }
            file = segments.create(durableEnd);
        } else if (file == null) {
            file = segments.open(last);
        }
        return file;
    }
}
