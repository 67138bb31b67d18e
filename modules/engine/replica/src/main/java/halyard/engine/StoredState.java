package halyard.engine;

import halyard.book.memory.BookMemory;
import halyard.book.resting.OrderFilter;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.matcher.BatchMatcher;
import halyard.engine.matcher.MatchedState;
import halyard.events.EventWriter;
import halyard.history.EventDigest;
import halyard.journal.Anchor;
import halyard.orders.Definitions;
import halyard.orders.OpenOrder;
import halyard.replication.PositionCounter;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A checkpoint, read from outside its replica, and what further batches make of it. */
public final class StoredState {
    public static final String CHECKPOINT = CheckpointFile.NAME;

    private final MatchedState state;
    private final BatchMatcher matcher;
    private final PositionCounter positions = new PositionCounter();

    private StoredState(MatchedState state, EventWriter.BlockSink sink) {
        this.state = state;
        matcher = new BatchMatcher((block, length, historyOffset) -> sink.onBlock(block, length));
    }

    /** The state before any batch if there is no checkpoint. Throws {@link MalformedDataException} for a damaged one. */
    public static StoredState read(Disk disk, EventWriter.BlockSink sink) {
        long hashSeed = new SplittableRandom().nextLong();
        if (!disk.list().contains(CHECKPOINT)) {
            return new StoredState(MatchedState.empty(hashSeed, BookMemory.UNBOUNDED), sink);
        }
        try (DiskFile file = disk.open(CHECKPOINT)) {
            return new StoredState(CheckpointFile.read(file, hashSeed, BookMemory.UNBOUNDED), sink);
        }
    }

    /** The digest of all events, once a block with this checksum has followed them. It starts at 0. */
    public static long digestAfter(long digest, int blockChecksum) {
        return EventDigest.after(digest, blockChecksum);
    }

    public Anchor anchor() {
        return state.anchor();
    }

    public long position() {
        return state.position;
    }

    public long historyOffset() {
        return state.historyOffset;
    }

    public long eventDigest() {
        return state.eventDigest;
    }

    public long sequence(int instrument) {
        return state.books.sequence(instrument);
    }

    /** In no set order. The consumer must copy what it keeps. */
    public void forEachOrder(int instrument, Consumer<OpenOrder> consumer) {
        state.books
                .view(new OrderFilter(1, Integer.MAX_VALUE, new int[] {instrument}), consumer)
                .advance(Integer.MAX_VALUE);
    }

    public Definitions definitions() {
        return state.books.rules().definitions();
    }

    /** How many positions a batch takes. */
    public int positionsIn(DirectBuffer buffer, int batch) {
        return positions.inBatch(buffer, batch);
    }

    /** Matches the batch that follows {@link #anchor}, and gives its blocks to the sink. */
    public void match(DirectBuffer buffer, int batch) {
        matcher.match(state, buffer, batch);
    }
}
