package halyard.engine.matcher;

import halyard.book.Books;
import halyard.book.memory.BookMemory;
import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.history.EventDigest;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.GuardMarks;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Turns a batch of the journal into blocks of events, and moves a state past it. It touches nothing else. */
public final class BatchMatcher {
    /** Hears each event that names an ID, with its start in its block, and then that block. */
    public interface Sink {
        /** See {@link EventBlock#indexesUntradedEndings}. */
        default void beginBatch(boolean indexesUntradedEndings) {}

        default void note(Action action, Result result, int startInBlock) {}

        default void note(Fill fill, int startInBlock) {}

        default void note(Cut cut, int startInBlock) {}

        default void note(MarketControl.Bust trade, int startInBlock) {}

        /** The next event is in the group of the last. */
        default void noteLaterStep() {}

        /** Follows a control, a notice or an epoch's start. */
        default void noteControl() {}

        /** Follows the note of some actions. */
        default void notePosition(int startInBlock, long position) {}

        void onBlock(DirectBuffer block, int length, long historyOffset);
    }

    private final Sink sink;
    private final EventWriter events = new EventWriter(this::onBlock);
    private final ControlMatcher controls;
    private final ByteReader entries = new ByteReader();
    private final Action[] group = new Action[Books.PREFETCH_GROUP];
    // Where each action of the group lies in the run.
    private final int[] starts = new int[Books.PREFETCH_GROUP];
    private final int[] ends = new int[Books.PREFETCH_GROUP];

    private final Result result = new Result();
    private final GroupWriter writer;
    private @Nullable MatchedState current;
    private int groupSize;
    private int matchedOfGroup;

    public BatchMatcher(Sink sink) {
        this(sink, BookMemory.UNBOUNDED);
    }

    BatchMatcher(Sink sink, BookMemory memory) {
        this.sink = sink;
        writer = new GroupWriter(events, sink, entries, new HeldParts(memory));
        controls = new ControlMatcher(writer, sink);
        Arrays.setAll(group, unused -> new Action());
    }

    public void match(MatchedState state, DirectBuffer buffer, int batch) {
        matchInRun(state, buffer, batch, batch + Batch.length(buffer, batch));
    }

    /**
     * Matches one of a run of batches, and reads ahead so that small ones share their cache misses. The rest of the run must be matched
     * next, from the same buffer.
     */
    public void matchInRun(MatchedState state, DirectBuffer buffer, int batch, int runEnd) {
        current = state;
        int length = Batch.length(buffer, batch);
        events.begin(state.position + 1, Batch.epoch(buffer, batch), Batch.timeMicros(buffer, batch));
        boolean indexesUntradedEndings = state.featureLevel() >= FeatureLevel.UNTRADED_ENDINGS;
        events.indexUntradedEndings(indexesUntradedEndings);
        sink.beginBatch(indexesUntradedEndings);
        state.uncountedMicros =
                UncountedTime.after(state.uncountedMicros, state.featureLevel(), state.journalMicros, buffer, batch);
        if (Batch.isStartRecord(buffer, batch)) {
            events.epochStart(Batch.positionsInDoubt(buffer, batch));
            sink.noteControl();
            state.startEpoch(buffer, batch);
        }
        state.setClock(Batch.timeMicros(buffer, batch));
        writer.beginBatch(state);
        int end = batch + length;
        for (int at = batch + Batch.entriesStart(buffer, batch); at < end; ) {
            if (matchedOfGroup < groupSize) {
                at = matchGroup(state, end, Batch.timeMicros(buffer, batch));
            } else if (Control.isNext(entries.wrap(buffer, at, end - at))) {
                state.position++;
                writer.begin(state.position);
                controls.apply(
                        Control.read(entries), state, Batch.epoch(buffer, batch), Batch.timeMicros(buffer, batch));
                at = entries.offset();
            } else {
                readGroup(buffer, end, runEnd);
                state.books.prefetch(group, groupSize);
            }
        }
        events.flush();

        state.journalOffset += length;
        state.journalChecksum = Batch.checksum(buffer, batch);
        state.journalEpoch = Batch.epoch(buffer, batch);
        state.journalMicros = state.featureLevel() < FeatureLevel.CUTS ? 0 : Batch.timeMicros(buffer, batch);
    }

    /** Goes on into later batches, up to the first entry that is no action. */
    private void readGroup(DirectBuffer buffer, int nextBatch, int runEnd) {
        int batch = nextBatch;
        int count = 0;
        do {
            starts[count] = entries.offset();
            group[count].read(entries);
            ends[count++] = entries.offset();
            if (!entries.hasMore() && batch < runEnd && !Batch.isStartRecord(buffer, batch)) {
                entries.wrap(buffer, batch + Batch.HEADER_LENGTH, Batch.length(buffer, batch) - Batch.HEADER_LENGTH);
                batch += Batch.length(buffer, batch);
            }
        } while (count < group.length && entries.hasMore() && !Control.isNext(entries));
        groupSize = count;
        matchedOfGroup = 0;
    }

    /** Matches the group's actions that are in this batch, and returns their end. */
    private int matchGroup(MatchedState state, int batchEnd, long timeMicros) {
        int first = matchedOfGroup;
        int next = first;
        for (; next < groupSize && starts[next] < batchEnd; next++) {
            long position = state.position + 1 + next - first;
            writer.beginAction(position, starts[next], ends[next]);
            state.books.setPosition(position);
            if (state.featureLevel() == FeatureLevel.SESSION_HOLDERS && group[next].entersAnOrder()) {
                state.sessions.markGuard(group[next].session, GuardMarks.Kind.DECIDED, timeMicros);
            }
            state.books.apply(group[next], result, writer);
            if (state.featureLevel() >= FeatureLevel.SEEN_GUARDS && !group[next].ties && group[next].entersAnOrder()) {
                state.sessions.noteUntiedOrder(group[next], position);
            }
        }
        state.position += next - first;
        matchedOfGroup = next;
        return ends[next - 1];
    }

    /** The session that must hear an action's fills besides its sender, or none. */
    static int otherOwner(Action action, Result result) {
        return action.tellsOwner && result.fillCount > 0 && result.orderSession != action.session
                ? result.orderSession
                : EventReader.NO_OWNER;
    }

    private void onBlock(DirectBuffer block, int length) {
        MatchedState state = Objects.requireNonNull(current);
        long offset = state.historyOffset;
        state.historyOffset += length; // First, because the sink may send the block on at once.
        sink.onBlock(block, length, offset);
        state.eventDigest = EventDigest.after(state.eventDigest, EventBlock.checksum(block, 0));
    }
}
