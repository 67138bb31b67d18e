package halyard.replication;

import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import org.agrona.MutableDirectBuffer;

/** A place in the journal, from which batches are copied for a peer. */
final class Bookmark {
    private final Standing self;
    private final Journal journal;
    private final JournalReader reader;
    private long offset;
    /** Whether the offset is only the peer's word, and may lie inside a batch. */
    private boolean unproven;

    Bookmark(Standing self) {
        this.self = self;
        journal = self.journal;
        reader = journal.newReader();
    }

    long offset() {
        return offset;
    }

    void moveTo(long claimed) {
        offset = claimed;
        unproven = true;
    }

    /** Whether a batch that ends by the limit can be copied now. One that is on the disk may be there in a later turn. */
    boolean hasNext(long limit) {
        return find(limit) >= 0;
    }

    /** Moves past as many batches as fit in the buffer from an index on. Returns the index after the last. */
    int copyInto(MutableDirectBuffer buffer, int index, long limit) {
        int at = index;
        for (int batch = find(limit); batch >= 0; batch = find(limit)) {
            int length = Batch.length(reader.buffer(), batch);
            if (at + length > buffer.capacity()) {
                break;
            }
            buffer.putBytes(at, reader.buffer(), batch, length);
            at += length;
            offset += length;
        }
        return at;
    }

    private int find(long limit) {
        if (offset >= limit || offset < journal.start()) {
            return -1;
        }
        int batch = reader.find(offset);
        // A matcher that has yet to pass the damage must meet it, or it would wait for ever.
        if (batch == JournalReader.UNREADABLE && offset < self.matched) {
            journal.forgetBefore(offset + 1); // The peer then asks for a checkpoint instead.
        }
        if (batch < 0
                || (unproven
                        && !journal.isIntact(
                                reader.buffer(), batch, reader.buffer().capacity(), offset))) {
            return -1;
        }
        unproven = false;
        return offset + Batch.length(reader.buffer(), batch) <= limit ? batch : -1;
    }
}
