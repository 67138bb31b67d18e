package halyard.inspect;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.history.StoredHistory;
import halyard.orders.ClientId;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's blocks of events, in order. The history is written in the background, so its last second or so is made
 * again from the journal.
 */
final class Blocks implements AutoCloseable {
    private static final int TRIES_FOR_FILLS = 10;
    private static final long PAUSE_NS = 100_000_000;

    private final Replica replica;
    private final ReadOnlyDisk disk;
    private final StoredHistory history;
    private final Consumer<String> notes;
    private @Nullable Replay replay;
    private DirectBuffer buffer;
    private int block;
    private long nextOffset;
    private long reached;
    private boolean endsInDoubt;

    /** Starts at a block's offset. {@code notes} hears of what is left out at the end. */
    Blocks(Replica replica, long offset, Consumer<String> notes) {
        this.replica = replica;
        this.notes = notes;
        disk = new ReadOnlyDisk(replica.folder());
        history = new StoredHistory(disk.history());
        buffer = history.buffer();
        nextOffset = offset;
    }

    /** Starts at or before a position. */
    static Blocks near(Replica replica, long position, Consumer<String> notes) {
        return new Blocks(replica, position <= 1 ? 0 : replica.ask(history -> history.offsetBefore(position)), notes);
    }

    /** Where the next block starts. */
    long nextOffset() {
        return nextOffset;
    }

    /** Passes the blocks in which the index knows nothing of an ID. */
    void skipTo(int account, int instrument, ClientId id) {
        if (replay == null) {
            nextOffset = history.index().searchStart(account, instrument, id, nextOffset);
        }
    }

    static String describeDamage(StoredHistory history, long offset) {
        return "history/" + history.fileNameOf(offset) + " is damaged or missing: no intact block at offset " + offset;
    }

    /** Throws {@link DamageException} rather than skip a block, or end early. */
    boolean next() {
        return advanceIf(findInHistory() ? isInJournalAsRead() : Replay.retrying(this::findNearEnd));
    }

    /** The same for a caller that has read all of the last block, and must not be left among an action's fills. */
    boolean nextAfter(EventReader last) {
        boolean amongFills = last.kind != EventKind.EPOCH_START && !last.endsGroup;
        for (int tries = 1; !next(); tries++) {
            if (!amongFills) {
                return false;
            }
            if (tries == TRIES_FOR_FILLS) {
                throw replica.damage("it ends among the fills of position " + last.position + "; read another replica");
            }
            // A running replica may have matched a batch that its own disk had yet to take.
            LockSupport.parkNanos(PAUSE_NS);
            closeReplay();
        }
        return true;
    }

    /**
     * Once {@link #next} has ended, goes on through the batches that the folder doesn't show to be final. They may have
     * been acked, and may never have been.
     */
    boolean nextUnconfirmed() {
        Replay tail = replay;
        if (!endsInDoubt || tail == null) {
            return false;
        }
        while (nextOffset >= tail.state.historyOffset() && tail.next()) {}
        return advanceIf(findInLastBatch(tail));
    }

    /** Once {@link #next} has ended: the journal's end, if the folder doesn't show its last actions to be final. */
    Reach.@Nullable Tail unconfirmedTail() {
        return endsInDoubt && replay != null ? new Reach.Tail(replay.lastEpoch(), replay.lastActionPosition()) : null;
    }

    private boolean advanceIf(boolean found) {
        if (found) {
            nextOffset += length();
            reached = lastCompletePosition();
        }
        return found;
    }

    DirectBuffer buffer() {
        return buffer;
    }

    /** Where the block lies in {@link #buffer}. */
    int block() {
        return block;
    }

    int length() {
        return EventBlock.length(buffer, block);
    }

    long position() {
        return EventBlock.position(buffer, block);
    }

    long lastCompletePosition() {
        return EventBlock.lastCompletePosition(buffer, block);
    }

    int epoch() {
        return EventBlock.epoch(buffer, block);
    }

    long timeMicros() {
        return EventBlock.timeMicros(buffer, block);
    }

    int checksum() {
        return EventBlock.checksum(buffer, block);
    }

    boolean hasSameBlockAs(Blocks other) {
        return new UnsafeBuffer(buffer, block, length())
                .equals(new UnsafeBuffer(other.buffer, other.block, other.length()));
    }

    @Override
    public void close() {
        closeReplay();
        disk.close();
    }

    private boolean findInHistory() {
        buffer = history.buffer();
        block = nextOffset < history.end() ? history.find(nextOffset) : -1;
        return block >= 0;
    }

    /** A history that was looked at after the journal may go further, and then end anywhere, even among fills. */
    private boolean isInJournalAsRead() {
        return replay == null || reached < replay.lastPosition() || EventBlock.continuesGroup(buffer, block);
    }

    private boolean findNearEnd() {
        try {
            if (replay == null) {
                replay = new Replay(replica);
                history.refresh(); // A running replica's checkpoint may have passed the end that was seen before.
            }
            return findInHistory() ? isInJournalAsRead() : findWith(replay);
        } catch (Replay.OvertakenException | DamageException e) {
            closeReplay();
            throw e;
        }
    }

    private boolean findInLastBatch(Replay tail) {
        long batchStart = tail.state.historyOffset() - tail.length();
        buffer = tail.blocks();
        block = (int) (nextOffset - batchStart);
        return nextOffset >= batchStart && nextOffset < tail.state.historyOffset();
    }

    private boolean findWith(Replay tail) {
        if (history.isStillToFetch(nextOffset)) {
            throw new UnfetchedException(replica);
        }
        reached = nextOffset == tail.state.historyOffset() ? tail.state.position() : reached;
        if (reached >= tail.lastActionPosition() && history.endsWithinBlock(nextOffset)) {
            return false;
        }
        while (nextOffset >= tail.state.historyOffset() && tail.nextFinal(history)) {}
        // Only final events reach a history, so a journal that it contradicts has nothing to add.
        boolean isBelieved = tail.contradictedPosition() == 0;
        if (isBelieved && findInLastBatch(tail)) {
            return true;
        }
        if ((isBelieved && nextOffset < tail.state.historyOffset()) || !history.endsWithinBlock(nextOffset)) {
            throw replica.damage(describeDamage(history, nextOffset));
        }
        endsInDoubt = isBelieved && Math.max(reached, tail.state.position()) < tail.lastActionPosition();
        if (endsInDoubt) {
            notes.accept(replica + ": the journal's last actions are left out, since this folder doesn't show yet that"
                    + " they are final; 'trades --unconfirmed' lists their trades");
        }
        return false;
    }

    private void closeReplay() {
        if (replay != null) {
            replay.close();
            replay = null;
        }
    }
}
