package halyard.replication;

import halyard.journal.Journal;
import halyard.runtime.SharedBudget;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the final batches that one peer lacks, ahead of its {@link Shipper}. It begins while the peer is away, since
 * acks may wait for that backlog as soon as it is back. Final batches never change, so nothing here goes stale.
 */
final class Packer {
    /** So many parcels past the shipper's place need no budget. */
    private static final int LEAST_AHEAD = 16;

    /** The batches between two offsets. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Packed(long start, long end, byte[] zstd) {}

    private final Standing self;
    private final Journal journal;
    private final Parcels parcels;
    private final SharedBudget.Part budget;
    private final Bookmark next;
    private final TreeMap<Long, Packed> ready = new TreeMap<>();
    /** All from here to the bookmark is ready, or with a worker. */
    private long start;

    private int restarts;

    Packer(Standing self, Parcels parcels, SharedBudget.Part budget) {
        this.self = self;
        this.budget = budget;
        journal = self.journal;
        this.parcels = parcels;
        next = new Bookmark(self);
    }

    /** For each turn in which no parcels are being sent. */
    void prepare(long peersFinal, boolean isAway) {
        boolean canFill = peersFinal >= journal.start();
        aimAt(canFill ? peersFinal : Long.MAX_VALUE);
        dropBefore(peersFinal);
        if (isAway && canFill && journal.knownFinal() - peersFinal > self.farBehindBytes) {
            packBefore(journal.knownFinal() - parcels.maxContents(), 0);
        }
    }

    /** For each of the others. What has been sent is kept while there is room, in case the link breaks. */
    void supply(long peersFinal, long sentUpTo, long end) {
        aimAt(sentUpTo);
        dropBefore(budget.free() > 0 ? Math.min(peersFinal, sentUpTo) : sentUpTo);
        packBefore(end, sentUpTo + (long) LEAST_AHEAD * parcels.maxContents());
    }

    /** Null while the batch at the offset is not packed yet. */
    @Nullable
    Packed holding(long offset) {
        Map.Entry<Long, Packed> floor = ready.floorEntry(offset);
        return floor != null && offset < floor.getValue().end ? floor.getValue() : null;
    }

    private void aimAt(long offset) {
        if (offset < start || offset > next.offset()) {
            dropBefore(Long.MAX_VALUE);
            restarts++;
            start = offset;
            next.moveTo(offset);
        }
    }

    private void dropBefore(long offset) {
        while (!ready.isEmpty() && ready.firstEntry().getValue().end <= offset) {
            Packed first = ready.pollFirstEntry().getValue();
            budget.add(-first.zstd.length);
            start = first.end;
        }
    }

    private void packBefore(long end, long unbudgetedEnd) {
        while (next.offset() < end
                && (next.offset() < unbudgetedEnd || budget.free() > 0)
                && parcels.isFree()
                && next.hasNext(journal.knownFinal())) {
            long from = next.offset();
            int length = next.copyInto(parcels.contents(), Shipper.HEADER_LENGTH, journal.knownFinal());
            long to = next.offset();
            int restartsThen = restarts;
            parcels.pack(Shipper.HEADER_LENGTH, length, zstd -> {
                if (restarts == restartsThen) {
                    ready.put(from, new Packed(from, to, zstd));
                    budget.add(zstd.length);
                }
            });
        }
    }
}
