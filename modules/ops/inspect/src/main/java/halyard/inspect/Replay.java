package halyard.inspect;

import halyard.engine.StoredState;
import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import halyard.journal.Batch;
import halyard.journal.StoredJournal;
import halyard.orders.MalformedDataException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Makes the blocks of events that follow a replica's checkpoint, by matching its journal as a start would. */
final class Replay implements AutoCloseable {
    /** A running replica has reused a part of the journal before it was read. Its history has those events by now. */
    static final class OvertakenException extends RuntimeException {
        private static final long serialVersionUID = 1;

        OvertakenException(Replica replica) {
            super(replica + " keeps reusing its journal before it can be read; try again under less load");
        }
    }

    private static final int TRIES = 5;

    final StoredState state;
    final StoredJournal journal;

    private final Replica replica;
    private final ReadOnlyDisk disk;
    private final Object checkpointStamp;
    private final ExpandableArrayBuffer blocks = new ExpandableArrayBuffer();
    private int length;
    private long knownFinal;
    private long contradictedPosition;
    private long lastActionPosition;
    private long lastPosition;
    private int lastEpoch;
    private long end;

    /** Throws {@link DamageException} for a damaged checkpoint, or a journal that ends before what was synced. */
    Replay(Replica replica) {
        this.replica = replica;
        disk = new ReadOnlyDisk(replica.folder());
        checkpointStamp = replica.checkpointStamp();
        try {
            state = StoredState.read(disk, this::keep);
            journal = new StoredJournal(disk.journal(), disk.logFolder(), replica.owner());
            survey();
        } catch (RuntimeException e) {
            disk.close();
            throw e instanceof MalformedDataException ? replica.damage(String.valueOf(e.getMessage())) : e;
        }
    }

    /**
     * Does something with a replay, again if the replica overtakes it. Damage counts only when it is found twice, since a
     * takeover that replaces the journal's unconfirmed end during a reading looks the same.
     */
    static <T> T retrying(Supplier<T> attempt) {
        try {
            return untilNotOvertaken(attempt);
        } catch (DamageException unconfirmed) {
            return untilNotOvertaken(attempt);
        }
    }

    private static <T> T untilNotOvertaken(Supplier<T> attempt) {
        for (int tries = 1; ; tries++) {
            try {
                return attempt.get();
            } catch (OvertakenException e) {
                if (tries == TRIES) {
                    throw e;
                }
            }
        }
    }

    /** Where the journal ended when it was opened. */
    long end() {
        return end;
    }

    /**
     * Like {@link #next}, if that batch is final. A batch says so only of earlier ones, but only final ones reach the
     * history. It ends for good at a batch in whose place the history has other events: see {@link #contradictedPosition}.
     */
    boolean nextFinal(StoredHistory history) {
        long start = state.historyOffset();
        boolean isFinal = state.anchor().offset() < knownFinal || start < history.end();
        if (contradictedPosition != 0 || !isFinal || !next()) {
            return false;
        }
        for (int block = 0; block < length; block += EventBlock.length(blocks, block)) {
            int stored = start + block < history.end() ? history.find(start + block) : -1;
            if (stored >= 0 && EventBlock.checksum(history.buffer(), stored) != EventBlock.checksum(blocks, block)) {
                contradictedPosition = EventBlock.position(blocks, block);
                return false;
            }
        }
        return true;
    }

    /** Where the history has other events than the journal makes, or 0. The blocks of that batch are not to be believed. */
    long contradictedPosition() {
        return contradictedPosition;
    }

    /** The position of the journal's last entry that is not a start record, or else the checkpoint's. */
    long lastActionPosition() {
        return lastActionPosition;
    }

    /** The position of the journal's last entry, or else the checkpoint's. */
    long lastPosition() {
        return lastPosition;
    }

    /** The epoch of the journal's last batch, or 0 if it has none after the checkpoint. */
    int lastEpoch() {
        return lastEpoch;
    }

    /** Matches the next batch, if there is one. Its blocks are then the first {@link #length} bytes of {@link #blocks}. */
    boolean next() {
        length = 0;
        if (state.anchor().offset() >= end) {
            return false;
        }
        if (!readBatch()) {
            throw new OvertakenException(replica); // It was there in the survey.
        }
        state.match(journal.buffer(), journal.batch());
        return true;
    }

    DirectBuffer blocks() {
        return blocks;
    }

    int length() {
        return length;
    }

    @Override
    public void close() {
        disk.close();
    }

    private void survey() {
        journal.seek(state.anchor());
        end = state.anchor().offset();
        lastActionPosition = state.position();
        for (lastPosition = state.position(); readBatch(); ) {
            lastPosition += state.positionsIn(journal.buffer(), journal.batch());
            knownFinal = Math.max(knownFinal, Batch.finalWhenStamped(journal.buffer(), journal.batch(), end));
            end = journal.end().offset();
            lastEpoch = journal.end().epoch();
            lastActionPosition =
                    Batch.isStartRecord(journal.buffer(), journal.batch()) ? lastActionPosition : lastPosition;
        }
        if (end < journal.syncedAtLeast()) {
            if (!checkpointStamp.equals(replica.checkpointStamp())) {
                throw new OvertakenException(replica);
            }
            throw replica.damage(
                    "journal/" + journal.fileNameOf(end) + " is damaged or missing: the journal ends at byte "
                            + end + ", but was synced up to " + journal.syncedAtLeast()
                            + (state.position() == 0 && end == 0 ? ", and there is no checkpoint" : ""));
        }
        journal.seek(state.anchor());
    }

    private boolean readBatch() {
        try {
            return journal.next();
        } catch (UncheckedIOException e) {
            throw ReadOnlyFile.isGone(e) ? new OvertakenException(replica) : e;
        }
    }

    private void keep(DirectBuffer block, int blockLength) {
        blocks.putBytes(length, block, 0, blockLength);
        length += blockLength;
    }
}
