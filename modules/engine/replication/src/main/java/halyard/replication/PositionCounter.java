package halyard.replication;

import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Control;
import org.agrona.DirectBuffer;

/** Finds how many positions batches take, which is far quicker than finding out what they do. */
public final class PositionCounter {
    private final ByteReader entries = new ByteReader();
    private final Action skipped = new Action();

    public int inBatch(DirectBuffer buffer, int batch) {
        int count = Batch.isStartRecord(buffer, batch) ? 1 : 0;
        int start = Batch.entriesStart(buffer, batch);
        entries.wrap(buffer, batch + start, Batch.length(buffer, batch) - start);
        for (; entries.hasMore(); count++) {
            if (Control.isNext(entries)) {
                Control.read(entries);
            } else {
                skipped.read(entries);
            }
        }
        return count;
    }

    /** Those that neither the journal nor a peer knows to be final. Their batches are always in memory. */
    int inOpenTail(Journal journal, long peersFinal) {
        JournalReader reader = journal.newReader();
        int count = 0;
        for (long offset = journal.knownFinal(); offset < journal.end(); ) {
            int batch = reader.find(offset);
            offset += Batch.length(reader.buffer(), batch);
            count += offset > peersFinal ? inBatch(reader.buffer(), batch) : 0;
        }
        return count;
    }
}
