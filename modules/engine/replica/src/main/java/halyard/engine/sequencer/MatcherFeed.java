package halyard.engine.sequencer;

import halyard.engine.Crossing;
import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.journal.JournalReader;
import halyard.runtime.Mailbox;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Hands final batches to the matcher, a bounded stretch ahead of what it has matched. */
public final class MatcherFeed {
    private static final int BATCHES_AHEAD = 32;

    /** Small batches share a message of up to this much, which the matcher takes whole. */
    private static final int RUN_BYTES = 4 << 10;

    private final Journal journal;
    private final JournalReader reader;
    private final Mailbox.Sender batches;
    private final BatchTimes times;
    private final int mostAhead;
    private long sent;
    private MutableDirectBuffer message = new UnsafeBuffer();
    private int messageLength;

    public MatcherFeed(Journal journal, Crossing crossing, BatchTimes times) {
        this.times = times;
        this.journal = journal;
        reader = journal.newReader();
        batches = crossing.batches.sender;
        mostAhead = BATCHES_AHEAD * journal.maxBatch();
    }

    public void work(long matchedOffset, long nowNs) {
        times.follow(matchedOffset, nowNs);
        sent = Math.max(sent, matchedOffset);
        // The journal starts beyond that only when the matcher has jumped to a checkpoint, and its progress is on the
        // way.
        while (sent >= journal.start() && sent < journal.knownFinal() && sent - matchedOffset < mostAhead) {
            int batch = reader.find(sent);
            if (batch == JournalReader.UNREADABLE) {
                throw new IllegalStateException(
                        "the journal is damaged at byte " + sent + "; a restart repairs it from a peer");
            }
            if (batch == JournalReader.PENDING) {
                break;
            }
            int length = Batch.length(reader.buffer(), batch);
            add(batch, length);
            sent += length;
            times.onFinal(sent, length, Batch.timeMicros(reader.buffer(), batch), nowNs);
        }
        endMessage();
        batches.flush();
    }

    private void add(int batch, int length) {
        if (messageLength == 0 || messageLength + length > message.capacity()) {
            endMessage();
            message = batches.claim(Long.BYTES
                    + Math.max(length, (int) Math.min(RUN_BYTES, journal.knownFinal() - sent)));
            message.putLong(0, sent);
            messageLength = Long.BYTES;
        }
        message.putBytes(messageLength, reader.buffer(), batch, length);
        messageLength += length;
    }

    private void endMessage() {
        if (messageLength > 0) {
            batches.commit(Crossing.BATCH, messageLength);
            messageLength = 0;
        }
    }
}
