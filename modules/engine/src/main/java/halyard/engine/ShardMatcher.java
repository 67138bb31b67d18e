package halyard.engine;

import halyard.book.Books;
import halyard.book.FillListener;
import halyard.events.EventBlock;
import halyard.events.EventWriter;
import halyard.history.History;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Fill;
import halyard.orders.Result;
import halyard.replication.Replication;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Runs final batches through the books and appends the events to the history. It runs alike on all three replicas. */
final class ShardMatcher {
    private static final int BYTES_A_TURN = 8 << 10;
    private static final int MAX_BYTES_A_TURN = 128 << 10;

    private final Journal journal;
    private final JournalReader reader;
    private final History history;
    private final Replication replication;
    private final int markEvery;
    private final EventWriter events = new EventWriter(this::onBlock);
    private final ByteReader entries = new ByteReader();
    private final Action[] group = new Action[Books.PREFETCH_GROUP];
    private final Result result = new Result();
    // An ack goes before its fills, and is known only after them.
    private final ExpandableArrayBuffer heldFills = new ExpandableArrayBuffer();
    private final ByteWriter fillsOut = new ByteWriter();
    private final ByteReader fillsIn = new ByteReader();
    private final FillListener holdFill = made -> made.write(fillsOut);
    private final Fill fill = new Fill();
    private MatchedState state;

    ShardMatcher(MatchedState state, Journal journal, History history, Replication replication, int markEvery) {
        this.state = state;
        this.journal = journal;
        this.history = history;
        this.replication = replication;
        this.markEvery = markEvery;
        reader = journal.newReader();
        Arrays.setAll(group, unused -> new Action());
    }

    MatchedState state() {
        return state;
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
    }

    /** Returns whether more could be matched at once. */
    boolean work() {
        long stopAt = offset() + Math.min(MAX_BYTES_A_TURN, BYTES_A_TURN + (journal.knownFinal() - offset()) / 2);
        while (offset() < journal.knownFinal() && hasWholeHistory() && !history.isBackedUp()) {
            if (offset() >= stopAt) {
                return true;
            }
            int batch = reader.find(offset());
            if (batch == JournalReader.UNREADABLE) {
                throw new IllegalStateException(
                        "the journal is damaged at byte " + offset() + "; a restart repairs it from a peer");
            }
            if (batch == JournalReader.PENDING) {
                break;
            }
            match(reader.buffer(), batch);
        }
        return false;
    }

    private void match(DirectBuffer buffer, int batch) {
        long before = state.position;
        int length = Batch.length(buffer, batch);
        events.begin(before + 1, Batch.epoch(buffer, batch), Batch.timeMicros(buffer, batch));
        if (Batch.isStartRecord(buffer, batch)) {
            events.epochStart();
            state.position++;
        }
        entries.wrap(buffer, batch + Batch.HEADER_LENGTH, length - Batch.HEADER_LENGTH);
        while (entries.hasMore()) {
            int count = 0;
            while (count < group.length && entries.hasMore()) {
                group[count++].read(entries);
            }
            state.books.prefetch(group, count);
            for (int i = 0; i < count; i++) {
                matchAction(group[i]);
            }
            state.position += count;
        }
        events.flush();
        state.journalOffset += length;
        state.journalChecksum = Batch.checksum(buffer, batch);
        state.journalEpoch = Batch.epoch(buffer, batch);
        if (state.position / markEvery != before / markEvery) {
            replication.mark(state.position, state.digest());
        }
    }

    private void matchAction(Action action) {
        fillsOut.wrap(heldFills, 0);
        state.books.apply(action, result, holdFill);
        history.note(action, result, events.action(action, result, state.nextReportNumber(action.session)));
        fillsIn.wrap(heldFills, 0, fillsOut.offset());
        while (fillsIn.hasMore()) {
            fill.read(fillsIn);
            long takerReport = state.nextReportNumber(action.session);
            history.note(fill, events.fill(fill, takerReport, state.nextReportNumber(fill.makerSession)));
        }
    }

    private void onBlock(DirectBuffer block, int length) {
        history.appendNoted(block, length, state.historyOffset);
        state.historyOffset += length;
        state.eventDigest = (state.eventDigest ^ EventBlock.checksum(block, 0)) * 0x9E3779B97F4A7C15L + 1;
    }
}
