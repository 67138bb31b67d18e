package halyard.engine.checkpoint;

import halyard.book.resting.OrderFilter;
import halyard.book.resting.OrderView;
import halyard.book.risk.PositionView;
import halyard.engine.matcher.MatchedState;
import halyard.engine.matcher.SessionRecords;
import halyard.orders.ByteWriter;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Worker;
import java.io.UncheckedIOException;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one checkpoint while matching goes on, in short slices and at a pace that leaves the journal's disk alone. */
public final class CheckpointWriter {
    public static final String UNFINISHED = "checkpoint.unfinished";

    private static final int SCAN_A_TURN = 256;
    private static final int CHUNKS_A_SYNC = 64;
    private static final long CHUNK_INTERVAL_NS = 5_000_000;

    final long journalOffset;
    final long historyOffset;

    private final Disk disk;
    private final Worker worker;
    private final int chunkBytes;
    private final long booksHash;
    private final SessionRecords.View sessions;
    private final OrderView view;
    private final PositionView positions;
    private final ByteWriter out = new ByteWriter();
    private ExpandableArrayBuffer filling = new ExpandableArrayBuffer();
    private ExpandableArrayBuffer writing = new ExpandableArrayBuffer();
    private @Nullable DiskFile file;
    private long length;
    private long chunks;
    private boolean scanned;
    private boolean busy;
    private long nextChunkNs;
    private @Nullable RuntimeException loadFailure;

    public CheckpointWriter(MatchedState state, Disk disk, Worker worker, int chunkBytes) {
        this.disk = disk;
        this.worker = worker;
        this.chunkBytes = chunkBytes;
        journalOffset = state.journalOffset;
        historyOffset = state.historyOffset;
        booksHash = state.books.stateHash() + state.controlsHash();
        CheckpointFile.writeStart(state, out.wrap(filling, CheckpointFile.CHUNK_HEADER_LENGTH));
        sessions = state.sessions.view(
                state.position, (session, record) -> CheckpointFile.writeSession(session, record, out));
        view = state.books.view(OrderFilter.ALL, order -> CheckpointFile.writeOrder(order, out));
        positions = state.books.viewPositions(position -> CheckpointFile.writePosition(position, out));
    }

    public long length() {
        return length;
    }

    /** Whether the whole file is on disk, under its unfinished name. */
    public boolean isWritten() {
        return scanned && !busy && out.offset() == CheckpointFile.CHUNK_HEADER_LENGTH;
    }

    /** Once it is written: what a start that loaded it would throw, if anything. */
    public @Nullable RuntimeException loadFailure() {
        return loadFailure;
    }

    /** Returns the next deadline. */
    public long work(long nowNs) {
        if (!scanned && out.offset() < chunkBytes) {
            scanned = sessions.advance(SCAN_A_TURN) && view.advance(SCAN_A_TURN) && positions.advance(SCAN_A_TURN);
            if (scanned) {
                view.close();
                CheckpointFile.writeEnd(booksHash, out);
            }
            return nowNs;
        }
        if (busy) {
            return Long.MAX_VALUE;
        }
        if (nowNs < nextChunkNs) {
            return nextChunkNs;
        }
        nextChunkNs = nowNs + CHUNK_INTERVAL_NS;
        writeChunk();
        return nowNs;
    }

    private void writeChunk() {
        ExpandableArrayBuffer chunk = filling;
        int chunkLength = out.offset();
        long position = length;
        boolean last = scanned;
        boolean syncs = last || ++chunks % CHUNKS_A_SYNC == 0;
        filling = writing;
        writing = chunk;
        out.wrap(filling, CheckpointFile.CHUNK_HEADER_LENGTH);
        length += chunkLength;
        busy = true;
        worker.run(
                () -> {
                    if (file == null) {
                        disk.delete(UNFINISHED);
                        file = disk.open(UNFINISHED);
                    }
                    file.write(position, CheckpointFile.sealChunk(chunk.byteArray(), chunkLength, position));
                    if (syncs) {
                        file.sync();
                    }
                    if (last) {
                        tryToLoad(file);
                        file.close();
                    }
                },
                () -> busy = false);
    }

    private void tryToLoad(DiskFile written) {
        try {
            CheckpointFile.tryToLoad(written);
        } catch (UncheckedIOException failedDisk) {
            throw failedDisk;
        } catch (RuntimeException e) {
            loadFailure = e;
        }
    }
}
