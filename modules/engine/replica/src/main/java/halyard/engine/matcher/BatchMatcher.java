package halyard.engine.matcher;

import halyard.book.Books;
import halyard.book.StepListener;
import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.history.EventDigest;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.Fill;
import halyard.orders.Result;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Turns a batch of the journal into blocks of events, and moves a state past it. It touches nothing else. */
public final class BatchMatcher {
    /** Hears each event that names an ID, with its start in its block, and then that block. */
    public interface Sink {
        default void note(Action action, Result result, int startInBlock) {}

        default void note(Fill fill, int startInBlock) {}

        /** Follows the note of some actions. */
        default void notePosition(int startInBlock, long position) {}

        void onBlock(DirectBuffer block, int length, long historyOffset);
    }

    private static final int ACTIONS_A_POSITION_NOTE = 2;

    private final Sink sink;
    private final EventWriter events = new EventWriter(this::onBlock);
    private final ControlMatcher controls;
    private final ByteReader entries = new ByteReader();
    private final Action[] group = new Action[Books.PREFETCH_GROUP];
    /** Where each action of the group starts among the entries, and then where the last ends. */
    private final int[] bounds = new int[Books.PREFETCH_GROUP + 1];

    private final Result result = new Result();
    // An ack goes before its fills, and is known only after them.
    private final ExpandableArrayBuffer heldFills = new ExpandableArrayBuffer();
    private final ByteWriter fillsOut = new ByteWriter().wrap(heldFills, 0);
    private final ByteReader fillsIn = new ByteReader();
    private final StepListener holdFill = made -> made.write(fillsOut);
    private final Fill fill = new Fill();
    private @Nullable MatchedState current;

    public BatchMatcher(Sink sink) {
        this.sink = sink;
        controls = new ControlMatcher(events, sink);
        Arrays.setAll(group, unused -> new Action());
    }

    public void match(MatchedState state, DirectBuffer buffer, int batch) {
        current = state;
        int length = Batch.length(buffer, batch);
        events.begin(state.position + 1, Batch.epoch(buffer, batch), Batch.timeMicros(buffer, batch));
        if (Batch.isStartRecord(buffer, batch)) {
            events.epochStart(Batch.positionsInDoubt(buffer, batch));
            state.position++;
            state.raiseFeatureLevel(Batch.featureLevel(buffer, batch));
        }
        int start = Batch.entriesStart(buffer, batch);
        entries.wrap(buffer, batch + start, length - start);
        while (entries.hasMore()) {
            if (Control.isNext(entries)) {
                state.position++;
                controls.apply(
                        Control.read(entries), state, Batch.epoch(buffer, batch), Batch.timeMicros(buffer, batch));
            } else {
                matchGroup(state);
            }
        }
        events.flush();

        state.journalOffset += length;
        state.journalChecksum = Batch.checksum(buffer, batch);
        state.journalEpoch = Batch.epoch(buffer, batch);
    }

    private void matchGroup(MatchedState state) {
        int count = 0;
        bounds[0] = entries.offset();
        do {
            group[count++].read(entries);
            bounds[count] = entries.offset();
        } while (count < group.length && entries.hasMore() && !Control.isNext(entries));
        state.books.prefetch(group, count);
        for (int i = 0; i < count; i++) {
            matchAction(state, i, state.position + 1 + i);
        }
        state.position += count;
    }

    private void matchAction(MatchedState state, int index, long position) {
        Action action = group[index];
        state.books.apply(action, result, holdFill);
        long report = state.sessions.nextReportNumber(action.session, position);
        int start = events.action(entries, bounds[index], bounds[index + 1], result, report);
        sink.note(action, result, start);
        if (position % ACTIONS_A_POSITION_NOTE == 0) {
            sink.notePosition(start, position);
        }
        if (result.fillCount > 0) {
            writeHeldFills(state, action, position);
        }
    }

    private void writeHeldFills(MatchedState state, Action action, long position) {
        fillsIn.wrap(heldFills, 0, fillsOut.offset());
        int owner = otherOwner(action, result);
        while (fillsIn.hasMore()) {
            fill.read(fillsIn);
            long takerReport = state.sessions.nextReportNumber(action.session, position);
            long ownerReport = owner == EventReader.NO_OWNER ? 0 : state.sessions.nextReportNumber(owner, position);
            long makerReport = state.sessions.nextReportNumber(fill.makerSession, position);
            sink.note(fill, events.fill(fill, takerReport, owner, ownerReport, makerReport));
        }
        fillsOut.wrap(heldFills, 0);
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
