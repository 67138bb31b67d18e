package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes whatever is waiting through to the segments, one write at a time, with any change to the state first. */
final class SegmentWriter {
    private final Worker worker;
    private final StateFile state;
    private final TailRing ring;
    private final Segments segments;
    private final Witness witness;
    private final LogClaim claim;
    private final Runnable afterWrite;
    private final ByteBuffer staged;
    private final UnsafeBuffer stagedView;
    private final Runnable write = this::write;
    private final Runnable onWritten = this::onWritten;
    private @Nullable DiskFile stagedFile;
    private long stagedOffset;
    private long stagedPosition;
    private boolean stagedState;
    private boolean takesClaim;
    private int stagedPromised;
    private int stagedIncarnation;
    private boolean busy;
    private long endedWrites;
    private long writingTo;
    private long written;
    private long filed;

    SegmentWriter(
            Loop loop,
            Disk disk,
            JournalSettings settings,
            StateFile state,
            TailRing ring,
            Segments segments,
            Witness witness,
            LogClaim claim,
            Runnable afterWrite) {
        this.claim = claim;
        this.witness = witness;
        this.afterWrite = afterWrite;
        this.state = state;
        this.ring = ring;
        this.segments = segments;
        worker = loop.syncWorker("sync");
        staged = disk.allocateAligned(settings.longestSegmentWrite());
        stagedView = new UnsafeBuffer(staged);
    }

    /** The end of the last batch that is wholly in the segments. */
    long filed() {
        return filed;
    }

    /** The first offset whose file may yet be written. A write under way can lie far behind an adopted checkpoint. */
    long filesInUseFrom() {
        return busy && stagedFile != null ? Math.min(stagedOffset, filed) : filed;
    }

    long endedWrites() {
        return endedWrites;
    }

    boolean isBusy() {
        return busy;
    }

    /** Says that the segments are right up to an offset and no further, whatever write is under way. */
    void restartAt(long offset) {
        filed = offset;
        written = offset;
        writingTo = offset;
    }

    /** Says that the bytes from a batch's offset on have changed. */
    void invalidateFrom(long offset) {
        filed = Math.min(filed, offset);
        written = Math.min(written, offset);
        writingTo = Math.min(writingTo, offset);
    }

    void start(long end) {
        stagedState = state.stage();
        takesClaim = stagedState && state.letsReplicaConfirm();
        stagedPromised = state.promised();
        stagedIncarnation = state.incarnation();
        long from = written & -Disk.BLOCK_SIZE;
        stagedFile = written < end ? segments.fileFor(from) : null;
        if (stagedFile != null) {
            int length = (int) Math.min(end - from, Math.min(staged.capacity(), segments.roomAfter(from)));
            int padded = BitUtil.align(length, Disk.BLOCK_SIZE);
            ring.get(from, stagedView, 0, length);
            stagedView.setMemory(length, padded - length, (byte) 0);
            staged.clear().limit(padded);
            stagedOffset = from;
            stagedPosition = segments.positionOf(from);
            writingTo = from + length;
        }
        if (stagedState || stagedFile != null) {
            busy = true;
            worker.run(write, onWritten);
        }
    }

    private void write() {
        try {
            if (takesClaim) {
                claim.take();
            }
            if (stagedState) {
                state.write();
            }
            if (stagedFile != null) {
                stagedFile.write(stagedPosition, staged);
            }
        } catch (UncheckedIOException e) {
            witness.onFailedWrite();
            throw e;
        }
    }

    private void onWritten() {
        busy = false;
        endedWrites++;
        state.onWritten();
        witness.setState(stagedPromised, stagedIncarnation, state.sumOfStoredTenancies());
        written = writingTo;
        while (filed < written) {
            long batchEnd = filed + Batch.length(ring.buffer(), ring.indexOf(filed));
            if (batchEnd > written) {
                break;
            }
            filed = batchEnd;
        }
        afterWrite.run();
    }
}
