package halyard.replication;

import halyard.journal.Batch;
import halyard.journal.Journal;
import halyard.orders.MalformedDataException;
import halyard.replication.sbe.EntriesDecoder;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Takes batches from one peer at a time, comparing them with the journal from its final offset on. */
final class Intake {
    private final Standing self;
    private final Journal journal;
    private Stream stream = Stream.NONE;
    private @Nullable Peer source;
    private int epoch;
    private long compared;
    private int rewinds;

    Intake(Standing self) {
        this.self = self;
        journal = self.journal;
    }

    /** Chooses what to take. A change starts the comparison again. */
    void want(Stream wanted, @Nullable Peer from) {
        if (wanted != stream || from != source || epoch != self.epoch) {
            stream = wanted;
            source = from;
            epoch = self.epoch;
            compared = 0;
            rewinds++;
        }
    }

    Stream wantedFrom(Peer peer) {
        return peer == source ? stream : Stream.NONE;
    }

    int rewinds() {
        return rewinds;
    }

    /** How far the journal is known to equal the source's. */
    long received() {
        if (stream == Stream.LEAD && self.holdsStartRecord()) {
            return journal.end();
        }
        return Math.max(compared, journal.knownFinal());
    }

    static boolean isEntries(DirectBuffer frame) {
        return frame.capacity() >= Shipper.HEADER_LENGTH
                && frame.getShort(MessageHeaderDecoder.templateIdEncodingOffset()) == EntriesDecoder.TEMPLATE_ID;
    }

    /** Whether an Entries frame has the lengths that it claims. */
    static boolean isWellFormed(DirectBuffer frame) {
        int batches = Shipper.HEADER_LENGTH;
        return frame.capacity() >= batches
                && frame.getShort(0) == EntriesDecoder.BLOCK_LENGTH
                && frame.getInt(batches - Integer.BYTES) == frame.capacity() - batches;
    }

    /** Returns false if the batches belong to a history that this journal can't be part of. */
    boolean take(Peer from, EntriesDecoder entries, DirectBuffer frame) {
        from.sentUpTo = entries.journalOffset() + entries.batchesLength();
        boolean wanted = isWanted(from, entries);
        if (!wanted && !isPassedOn(entries)) {
            return true;
        }
        long offset = entries.journalOffset();
        int at = entries.limit() + EntriesDecoder.batchesHeaderLength();
        int limit = at + entries.batchesLength();
        while (at < limit) {
            if (!journal.isIntact(frame, at, limit, offset)) {
                throw new MalformedDataException("a batch was damaged on its way");
            }
            int length = Batch.length(frame, at);
            long next = wanted ? received() : journal.end();
            if (offset > next || offset + length > journal.appendLimit()) {
                rewinds += wanted && entries.rewinds() == rewinds ? 1 : 0;
                return true;
            }
            if (offset == next && !(wanted ? merge(frame, at, offset, length) : journal.merge(frame, at, offset))) {
                return false;
            }
            offset += length;
            at += length;
        }
        return true;
    }

    private boolean isWanted(Peer from, EntriesDecoder entries) {
        boolean ofAnotherEpoch = entries.epoch() != epoch || epoch < self.promised();
        if (stream == Stream.LEAD && entries.streamRaw() == Stream.FINAL.value()) {
            return from == source && epoch == self.promised(); // They were on their way as it was elected.
        }
        return from == source && entries.streamRaw() == stream.value() && (stream == Stream.FINAL || !ofAnotherEpoch);
    }

    /** The primary's own batches, from another backup. */
    private boolean isPassedOn(EntriesDecoder entries) {
        return entries.streamRaw() == Stream.LEAD.value() && entries.epoch() == self.epoch && self.isBacking();
    }

    private boolean merge(DirectBuffer frame, int batch, long offset, int length) {
        if (!journal.merge(frame, batch, offset)) {
            return false;
        }
        compared = offset + length;
        if (stream == Stream.FINAL) {
            self.promise(Batch.epoch(frame, batch));
            journal.learnFinal(compared);
        }
        return true;
    }
}
