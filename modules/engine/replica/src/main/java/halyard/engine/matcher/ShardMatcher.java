package halyard.engine.matcher;

import halyard.book.memory.BookMemory;
import halyard.engine.Census;
import halyard.engine.Crossing;
import halyard.engine.ReplicaSettings;
import halyard.events.EventBlock;
import halyard.history.History;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.runtime.Loop;
import halyard.runtime.Mailbox;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.TopicNotes;
import org.agrona.DirectBuffer;

/** Runs final batches through the books and appends the events to the history. It runs alike on all three replicas. */
public final class ShardMatcher implements BatchMatcher.Sink {
    private static final int LONG_GROUP_BLOCKS = 4;
    /** Where the first batch starts in its message. */
    private static final int BATCH = Long.BYTES;

    private static final long QUIET_NS = 200_000_000;

    private final Mailbox.Receiver feed;
    private final History history;
    private final SequencerView sequencer;
    private final int markEvery;
    private final HistoryCheck historyCheck;
    private final Census census;
    private final BatchMatcher batches;
    private final TopicNotes topics = new TopicNotes();
    private final EventFanOut eventFanOut = new EventFanOut(topics);
    private final ScanShare queryScans = new ScanShare();
    private final DiskWaits diskWaits;
    private MatchedState state;
    private Runnable duringLongGroup = () -> {};
    private int blocksInGroup;
    private long venueWork;
    private long restingOffset;
    private long quietAtNs = Long.MAX_VALUE;

    public ShardMatcher(
            Loop loop,
            MatchedState state,
            Crossing crossing,
            History history,
            SequencerView sequencer,
            ReplicaSettings settings,
            BookMemory memory) {
        batches = new BatchMatcher(this, memory);
        this.state = state;
        this.history = history;
        this.sequencer = sequencer;
        markEvery = settings.markEvery();
        diskWaits = new DiskWaits(loop, history, settings.maxWaiting());
        feed = crossing.batches.receiver;
        historyCheck = new HistoryCheck(history, sequencer);
        census = new Census(state);
    }

    /** Sets what to do now and then amid the events of an action with very many fills. It must not read the books. */
    void duringLongGroup(Runnable task) {
        duringLongGroup = task;
    }

    public MatchedState state() {
        return state;
    }

    /** Shared by the queries of all links. */
    ScanShare queryScans() {
        return queryScans;
    }

    /** Shared by the attempts and queries of all links. {@link Lookups} moves them on. */
    DiskWaits diskWaits() {
        return diskWaits;
    }

    EventFanOut eventFanOut() {
        return eventFanOut;
    }

    /** See {@link halyard.engine.Progress#venueWork}. */
    long venueWork() {
        return venueWork;
    }

    public Census census() {
        return census;
    }

    /** The end of the last batch that was matched. */
    public long offset() {
        return state.journalOffset;
    }

    /** Whether the history reaches as far as was matched. After damage it may not, until a peer has filled it. */
    public boolean hasWholeHistory() {
        return history.end() >= state.historyOffset;
    }

    public HistoryCheck historyCheck() {
        return historyCheck;
    }

    /** Whether the history has what was matched, and nothing else. */
    boolean hasExactHistory() {
        return history.end() == state.historyOffset && historyCheck.isDone();
    }

    /** How far the history may be passed on to a peer. */
    long provenHistoryEnd() {
        return Math.min(state.historyOffset, historyCheck.firstDoubt());
    }

    public void jumpTo(MatchedState later) {
        state = later;
        census.publish(state);
    }

    /** Whether the next batch is here, and may be matched now. */
    boolean hasWork() {
        while (feed.peek() != Mailbox.EMPTY) {
            if (nextBatch() < feed.message().capacity()) {
                return hasWholeHistory() && !history.isBackedUp() && !historyCheck.isBackedUp();
            }
            feed.remove();
        }
        return false;
    }

    /** Matches whole batches until about so many bytes are done. */
    void work(int bytes) {
        for (long stopAt = offset() + bytes; offset() < stopAt && hasWork(); feed.remove()) {
            DirectBuffer run = feed.message();
            for (int batch = nextBatch(); batch < run.capacity(); batch += Batch.length(run, batch)) {
                long before = state.position;
                batches.matchInRun(state, run, batch, run.capacity());
                if (state.position / markEvery != before / markEvery) {
                    sequencer.mark(state.position, state.digest());
                } else if (Batch.isStartRecord(run, batch)) {
                    sequencer.markRest(state.position, state.digest());
                }
            }
        }
        census.publish(state);
    }

    /** A quiet shard reaches no further mark, and a replica that has copied a checkpoint has none. Returns a deadline. */
    long markIfQuiet(long nowNs) {
        if (offset() != restingOffset) {
            restingOffset = offset();
            quietAtNs = nowNs + QUIET_NS;
        } else if (nowNs >= quietAtNs) {
            sequencer.markRest(state.position, state.digest());
            quietAtNs = Long.MAX_VALUE;
        }
        return quietAtNs;
    }

    /** Where it lies in the first message. A jump may have passed some of that message's batches, or all. */
    private int nextBatch() {
        DirectBuffer run = feed.message();
        long wanted = BATCH + offset() - run.getLong(0);
        int batch = BATCH;
        while (batch < wanted && batch < run.capacity()) {
            batch += Batch.length(run, batch);
        }
        if (batch > wanted) {
            throw new IllegalStateException("the matcher was not sent the batch at byte " + offset());
        }
        return batch;
    }

    @Override
    public void beginBatch(boolean indexesUntradedEndings) {
        history.noteUntradedEndings(indexesUntradedEndings);
    }

    @Override
    public void note(Action action, Result result, int startInBlock) {
        history.note(action, result, startInBlock);
        if (action.isByVenue() && action.kind == ActionKind.REPLACE) {
            venueWork += 1 + result.fillCount;
        }
        topics.note(action, BatchMatcher.otherOwner(action, result), startInBlock);
    }

    @Override
    public void note(Fill fill, int startInBlock) {
        history.note(fill, startInBlock);
        topics.note(fill);
    }

    @Override
    public void note(Cut cut, int startInBlock) {
        history.note(cut, startInBlock);
        topics.note(cut);
    }

    @Override
    public void note(MarketControl.Bust trade, int startInBlock) {
        history.note(trade, startInBlock);
        topics.noteOtherEvent();
    }

    @Override
    public void noteLaterStep() {
        topics.noteLaterStep();
    }

    @Override
    public void noteControl() {
        topics.noteOtherEvent();
    }

    @Override
    public void notePosition(int startInBlock, long position) {
        history.notePosition(startInBlock, position);
    }

    @Override
    public void onBlock(DirectBuffer block, int length, long historyOffset) {
        if (historyOffset < history.end()) {
            historyCheck.expectAgain(historyOffset, state.eventDigest, block, 0);
        }
        history.appendNoted(block, length, historyOffset);
        topics.onBlock(block, historyOffset, state.featureLevel());
        blocksInGroup = EventBlock.continuesGroup(block, 0) ? blocksInGroup + 1 : 1;
        if (blocksInGroup % LONG_GROUP_BLOCKS == 0) {
            duringLongGroup.run();
        }
    }
}
