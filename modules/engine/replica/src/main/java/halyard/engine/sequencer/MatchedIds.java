package halyard.engine.sequencer;

import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import java.util.Arrays;

/**
 * On a backup: keeps the {@link KnownIds} up with the matcher, so that a new primary need not ask it about recent orders.
 * Only matched batches are read, so no tail that is cut leaves an ID behind. An ID that is missing there counts as unused,
 * so they start afresh after any gap.
 */
final class MatchedIds {
    private static final long NOWHERE = -1;

    /** Twice what the matcher is fed ahead. Only a jump is longer, and reading that would hold up the heartbeats. */
    private static final int MOST_BATCHES_AT_ONCE = 64;

    private final Journal journal;
    private final JournalReader reader;
    private final KnownIds ids;
    private final int leastBytesAtOnce;
    private final ByteReader entries = new ByteReader();
    private final Action[] group = new Action[KnownIds.GROUP];
    private int grouped;
    private long knownUpTo = NOWHERE;

    MatchedIds(Journal journal, KnownIds ids) {
        this.journal = journal;
        this.ids = ids;
        reader = journal.newReader();
        leastBytesAtOnce = journal.maxBatch() / 4;
        Arrays.setAll(group, unused -> new Action());
    }

    /** The offsets are the matcher's, of one moment. It waits for a few groups of IDs, which share their cache misses. */
    void follow(long journalOffset, long historyOffset) {
        if (knownUpTo == NOWHERE || journalOffset - knownUpTo >= leastBytesAtOnce) {
            advanceTo(journalOffset, historyOffset);
        }
    }

    /** The sequencer adds the IDs from there on. Those may never be final, so the next {@link #follow} starts afresh. */
    void endAt(long journalOffset, long historyOffset) {
        advanceTo(journalOffset, historyOffset);
        knownUpTo = NOWHERE;
    }

    private void advanceTo(long journalOffset, long historyOffset) {
        if (!canReadUpTo(journalOffset)) {
            ids.restart(historyOffset);
            knownUpTo = journalOffset;
            return;
        }
        while (knownUpTo < journalOffset) {
            knownUpTo += readBatch(reader.find(knownUpTo));
        }
        addGroup();
        ids.onMatched(ids.nextNumber(), historyOffset);
    }

    private boolean canReadUpTo(long journalOffset) {
        return reader.isInMemory(knownUpTo)
                && journalOffset <= journal.knownFinal()
                && journalOffset - knownUpTo <= (long) MOST_BATCHES_AT_ONCE * journal.maxBatch();
    }

    /** Returns its length. */
    private int readBatch(int at) {
        int length = Batch.length(reader.buffer(), at);
        int start = Batch.entriesStart(reader.buffer(), at);
        entries.wrap(reader.buffer(), at + start, length - start);
        while (entries.hasMore()) {
            if (Control.isNext(entries)) {
                Control.read(entries); // The matcher is asked about every mass cancel's ID anyway.
            } else {
                group[grouped++].read(entries);
            }
            if (grouped == group.length) {
                addGroup();
            }
        }
        return length;
    }

    private void addGroup() {
        ids.addMatched(group, grouped);
        grouped = 0;
    }
}
