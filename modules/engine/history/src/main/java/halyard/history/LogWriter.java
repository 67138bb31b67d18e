package halyard.history;

import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves the tail to disk, about a chunk at a time. It syncs only now and then, because each sync delays the journals on
 * the same disk.
 */
final class LogWriter {
    private static final int MAX_CHUNKS_PER_WRITE = 4;
    private static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

    private final Storage storage;
    private final Segments segments;
    private final Tail tail;
    private final Lane lane;
    private final List<Tail.Chunk> chunks = new ArrayList<>();
    private @Nullable DiskFile file;
    private long durableEnd;
    private long writtenEnd;
    private long writingEnd;
    private boolean syncing;
    private long wantedEnd;
    private long dueNs;
    private long syncEnd;
    private @Nullable Runnable afterSync;

    LogWriter(Storage storage, Segments segments, Tail tail) {
        this.storage = storage;
        this.segments = segments;
        this.tail = tail;
        skipTo(tail.end());
        lane = new Lane(storage, "log", this::write, damage -> onWritten());
    }

    long durableEnd() {
        return durableEnd;
    }

    /** All must be durable. */
    void skipTo(long offset) {
        durableEnd = offset;
        writtenEnd = offset;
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
        if (lane.isBusy() || (wantedEnd <= durableEnd && tail.end() - writtenEnd < storage.settings.chunkBytes())) {
            return;
        }
        chunks.clear();
        writingEnd = writtenEnd;
        while (writingEnd < tail.end() && chunks.size() < MAX_CHUNKS_PER_WRITE) {
            Tail.Chunk chunk = tail.chunkAt(writingEnd);
            chunks.add(chunk);
            writingEnd = chunk.end();
        }
        syncing = wantedEnd > durableEnd || writingEnd - durableEnd >= storage.settings.bytesBetweenSyncs();
        lane.start();
    }

    private void onWritten() {
        writtenEnd = writingEnd;
        if (syncing) {
            durableEnd = writtenEnd;
        }
    }

    private void write() {
        if (!chunks.isEmpty()) {
            writeChunks();
        }
        if (syncing && file != null) {
            file.sync();
        }
    }

    private void writeChunks() {
        DiskFile target = fileWithRoom();
        long fileStart = segments.startOfFileWith(writtenEnd);
        long offset = writtenEnd;
        for (int i = 0; i < chunks.size(); i++) {
            Tail.Chunk chunk = chunks.get(i);
            long end = i + 1 < chunks.size() ? chunk.end() : writingEnd; // The last chunk may still be growing.
            ByteBuffer bytes = chunk.memory.range((int) (offset - chunk.start), (int) (end - offset));
            target.write(Segments.positionInFile(fileStart, offset), bytes);
            offset = end;
        }
    }

    private DiskFile fileWithRoom() {
        long last = segments.startOfFileWith(writtenEnd);
        if (last < segments.missing().end()
                || segments.stubs.end() == writtenEnd
                || writtenEnd - last >= storage.settings.segmentBytes()) {
            if (file != null) {
                file.sync();
                storage.close(file);
            }
            file = segments.create(writtenEnd);
        } else if (file == null) {
            file = segments.open(last);
        }
        return file;
    }
}
