package halyard.inspect;

import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's blocks of events, in order. The history is written in the background, so its last second or so is made
 * again from the journal.
 */
final class Blocks implements AutoCloseable {
    private final Replica replica;
    private final ReadOnlyDisk disk;
    private final StoredHistory history;
    private final Consumer<String> notes;
    private @Nullable Replay replay;
    private DirectBuffer buffer;
    private int block;
    private long nextOffset;
    private long reached;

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

    static String describeDamage(StoredHistory history, long offset) {
        if (history.isStillToFetch(offset)) {
            return "nothing is damaged, but the replica has yet to fetch its events from offset " + offset;
        }
        return "history/" + history.fileNameOf(offset) + " is damaged or missing: no intact block at offset " + offset;
    }

    /** Throws {@link DamageException} rather than skip a block, or end early. */
    boolean next() {
        boolean found = findInHistory() || Replay.retrying(this::findNearEnd);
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

    private boolean findNearEnd() {
        try {
            if (replay == null) {
                replay = new Replay(replica);
                history.refresh(); // A running replica's checkpoint may have passed the end that was seen before.
            }
            return findInHistory() || findWith(replay);
        } catch (Replay.OvertakenException e) {
            closeReplay();
            throw e;
        }
    }

    private boolean findWith(Replay tail) {
        reached = nextOffset == tail.state.historyOffset() ? tail.state.position() : reached;
        if (reached >= tail.lastActionPosition() && history.endsWithinBlock(nextOffset)) {
            return false;
        }
        while (nextOffset >= tail.state.historyOffset() && tail.isNextFinal(history.end())) {
            tail.next();
        }
        long batchStart = tail.state.historyOffset() - tail.length();
        if (nextOffset >= batchStart && nextOffset < tail.state.historyOffset()) {
            buffer = tail.blocks();
            block = (int) (nextOffset - batchStart);
            return true;
        }
        if (nextOffset < batchStart || !history.endsWithinBlock(nextOffset)) {
            throw replica.damage(describeDamage(history, nextOffset));
        }
        if (Math.max(reached, tail.state.position()) < tail.lastActionPosition()) {
            notes.accept(replica + ": the journal's last actions are left out, since this folder doesn't show yet that"
                    + " they are final");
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
