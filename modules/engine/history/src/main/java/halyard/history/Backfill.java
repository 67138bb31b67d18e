package halyard.history;

import halyard.events.EventBlock;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes a peer's blocks into the {@link Missing} stretch of a log that skipped to a checkpoint, oldest first. A file joins
 * the log only when it is whole and durable, and the last only if all of them add up to the checkpoint's digest.
 */
final class Backfill {
    private static final String DRAFT = "backfill" + RunWriter.UNFINISHED;
    private static final int CHUNKS_A_SYNC = 4;

    private final Storage storage;
    private final Segments segments;
    private final Lane lane;
    private ExpandableArrayBuffer waiting = new ExpandableArrayBuffer();
    private int waitingBytes;
    private long taken;
    private boolean recorded = true;
    private boolean foreign;

    // The helper thread's own while it is busy.
    private ExpandableArrayBuffer writing = new ExpandableArrayBuffer();
    private int writingFrom;
    private int writingTo;
    private long written;
    private long digest;
    private Missing left;
    private boolean differs;

    Backfill(Storage storage, Segments segments) {
        this.storage = storage;
        this.segments = segments;
        left = segments.missing();
        lane = new Lane(storage, "backfill", this::write, this::onWritten);
        resume();
    }

    void begin(Missing stretch) {
        left = stretch;
        segments.setMissing(left);
        resume();
        recorded = false;
        lane.start();
    }

    /** Until then nothing may be added to the log, or a restart would take the stretch for damage. */
    boolean isRecorded() {
        return recorded;
    }

    /** Whether the blocks turned out to be those of another history. */
    boolean isForeign() {
        return foreign;
    }

    /** The offset of the next block that it needs. */
    long wanted() {
        return taken;
    }

    boolean isBackedUp() {
        return waitingBytes >= CHUNKS_A_SYNC * storage.settings.chunkBytes();
    }

    void take(DirectBuffer buffer, int offset, int length) {
        waiting.putBytes(waitingBytes, buffer, offset, length);
        waitingBytes += length;
        taken += length;
    }

    /** While {@code held} it writes nothing, which in turn stops the fetching. */
    void work(boolean held) {
        if (lane.isBusy() || held || foreign) {
            return;
        }
        if (writingFrom == writingTo && waitingBytes > 0) {
            ExpandableArrayBuffer emptied = writing;
            writing = waiting;
            waiting = emptied;
            writingFrom = 0;
            writingTo = waitingBytes;
            waitingBytes = 0;
        }
        if (writingFrom < writingTo) {
            lane.start();
        }
    }

    private void resume() {
        taken = left.start();
        written = left.start();
        digest = left.startDigest();
    }

    private void write() {
        if (!recorded) {
            left.save(storage);
            return;
        }
        long fileLimit = Math.min(left.end(), left.start() + storage.settings.segmentBytes());
        long limit = Math.min(fileLimit, written + (long) CHUNKS_A_SYNC * storage.settings.chunkBytes());
        try (DiskFile file = storage.disk.open(DRAFT)) {
            if (written == left.start()) {
                file.truncate(0);
                storage.writeHeader(file, written);
            }
            long position = FileHeader.LENGTH + written - left.start();
            int from = writingFrom;
            while (writingFrom < writingTo && written < limit) {
                digest = EventDigest.after(digest, EventBlock.checksum(writing, writingFrom));
                written += EventBlock.length(writing, writingFrom);
                writingFrom += EventBlock.length(writing, writingFrom);
            }
            file.write(position, ByteBuffer.wrap(writing.byteArray(), from, writingFrom - from));
            file.sync();
        }
        differs = written > left.end() || (written == left.end() && digest != left.endDigest());
        if (written >= fileLimit && !differs) {
            storage.disk.rename(DRAFT, Segments.name(left.start()));
            storage.disk.syncFolder();
            left = new Missing(written, digest, left.end(), left.endDigest());
            left.save(storage);
        }
    }

    private void onWritten(@Nullable DamageException unused) {
        recorded = true;
        foreign = differs;
        long fileStart = segments.missing().start();
        if (left.start() > fileStart) {
            segments.add(fileStart);
            segments.setMissing(left);
            storage.loop.log(
                    left.length() > 0
                            ? "history: fetched " + Segments.name(fileStart)
                            : "history: has all of its older events");
        }
    }
}
