package halyard.engine;

import halyard.events.EventBlock;
import halyard.history.History;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.replication.Replication;
import org.agrona.DirectBuffer;

/** Runs final batches through the books and appends the events to the history. It runs alike on all three replicas. */
final class ShardMatcher implements BatchMatcher.Sink {
    // Short turns let the gateways work on the start of a burst while its end is matched.
    private static final int BYTES_A_TURN = 2 << 10;
    private static final int SLICES_OF_A_BACKLOG = 8;
    private static final int MAX_BYTES_A_TURN = 128 << 10;
    private static final int LONG_GROUP_BLOCKS = 4;

    private final Journal journal;
    private final JournalReader reader;
    private final History history;
    private final Replication replication;
    private final int markEvery;
    private final EraGuard eraGuard;
    private final BatchMatcher batches = new BatchMatcher(this);
    private final Census census;
    private MatchedState state;
    private Runnable duringLongGroup = () -> {};
    private int blocksInGroup;

    ShardMatcher(MatchedState state, Journal journal, History history, Replication replication, int markEvery) {
        this.state = state;
        this.journal = journal;
        this.history = history;
        this.replication = replication;
        this.markEvery = markEvery;
        census = new Census(state);
        reader = journal.newReader();
        eraGuard = new EraGuard(history, replication);
    }

    /** Sets what to do now and then amid the events of an action with very many fills. It must not read the books. */
    void duringLongGroup(Runnable task) {
        duringLongGroup = task;
    }

    MatchedState state() {
        return state;
    }

    Census census() {
        return census;
    }

    /** The end of the last batch that was matched. */
    long offset() {
        return state.journalOffset;
    }

    /** Whether the history has all that was matched. After damage it may not, until a peer has filled it. */
    boolean hasWholeHistory() {
        return history.end() >= state.historyOffset;
    }

    void jumpTo(MatchedState later) {
        state = later;
        census.publish(state);
    }

    /** Returns whether more could be matched at once. */
    boolean work() {
        long stopAt = offset()
                + Math.min(MAX_BYTES_A_TURN, BYTES_A_TURN + (journal.knownFinal() - offset()) / SLICES_OF_A_BACKLOG);
        while (offset() < journal.knownFinal() && hasWholeHistory() && !history.isBackedUp()) {
            if (offset() >= stopAt) {
                return true;
            }
            int batch = reader.find(offset());
            if (batch == JournalReader.UNREADABLE) {
                throw new IllegalStateException(
                        "the journal is damaged at byte " + offset() + "; a restart repairs it from a peer");
            }
            if (batch == JournalReader.PENDING || !eraGuard.allows(Batch.epoch(reader.buffer(), batch), state)) {
                break;
            }
            match(reader.buffer(), batch);
        }
        return false;
    }

    @Override
    public void note(Action action, Result result, int startInBlock) {
        history.note(action, result, startInBlock);
    }

    @Override
    public void note(Fill fill, int startInBlock) {
        history.note(fill, startInBlock);
    }

    @Override
    public void onBlock(DirectBuffer block, int length, long historyOffset) {
        history.appendNoted(block, length, historyOffset);
        blocksInGroup = EventBlock.continuesGroup(block, 0) ? blocksInGroup + 1 : 1;
        if (blocksInGroup % LONG_GROUP_BLOCKS == 0) {
            duringLongGroup.run();
        }
    }

    private void match(DirectBuffer buffer, int batch) {
        long before = state.position;
        batches.match(state, buffer, batch);
        census.publish(state);
        if (state.position / markEvery != before / markEvery) {
            replication.mark(state.position, state.digest());
        }
    }
}
