package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The records in a {@link CommitLog}'s file. Each is a journal's tag, an offset, a length and whole batches. A tag is
 * random and no client sees it, so records are found by searching for it, among whatever else the ring holds.
 *
 * <p>A record with no batches is a <i>note</i>: the journal was on disk up to its offset before the write that has the
 * note began. So a write that a later one speaks of can't have been torn.
 */
final class LoggedBatches {
    private static final int OFFSET_AT = 8;
    private static final int LENGTH_AT = 16;
    private static final int HEADER_LENGTH = 20;

    static final int NOTE_LENGTH = HEADER_LENGTH + Integer.BYTES;

    private final UnsafeBuffer bytes;

    private LoggedBatches(UnsafeBuffer bytes) {
        this.bytes = bytes;
    }

    /** Blocks. */
    static LoggedBatches read(Disk disk, DiskFile file) {
        ByteBuffer whole = disk.allocateAligned(BitUtil.align(Math.toIntExact(file.size()), Disk.BLOCK_SIZE));
        int length = file.read(0, whole);
        return new LoggedBatches(new UnsafeBuffer(whole, 0, length));
    }

    static LoggedBatches none() {
        return new LoggedBatches(new UnsafeBuffer(new byte[0]));
    }

    static int recordLength(int batchesLength) {
        return BitUtil.align(HEADER_LENGTH + batchesLength, Long.BYTES);
    }

    /** Returns where the batches go. */
    static int putHeader(MutableDirectBuffer into, int at, long tag, long offset, int batchesLength) {
        into.putLong(at, tag);
        into.putLong(at + OFFSET_AT, offset);
        into.putInt(at + LENGTH_AT, batchesLength);
        return at + HEADER_LENGTH;
    }

    static void putNote(MutableDirectBuffer into, int at, long tag, long synced) {
        into.putInt(putHeader(into, at, tag, synced, 0), checkOf(tag, synced));
    }

    private static int checkOf(long tag, long synced) {
        return (int) (((tag ^ synced) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) | 1;
    }

    int size() {
        return bytes.capacity();
    }

    Tagged under(long tag) {
        var tagged = new Tagged();
        var checker = new Batch(JournalSettings.LONGEST_BATCH);
        for (int at = 0; tag != 0 && at + NOTE_LENGTH <= bytes.capacity(); at += Long.BYTES) {
            if (bytes.getLong(at) == tag) {
                long offset = bytes.getLong(at + OFFSET_AT);
                int batch = at + HEADER_LENGTH;
                tagged.found = true;
                if (bytes.getInt(at + LENGTH_AT) == 0 && bytes.getInt(batch) == checkOf(tag, offset)) {
                    tagged.syncedAtLeast = Math.max(tagged.syncedAtLeast, offset);
                }
                int limit = (int) Math.min(bytes.capacity(), batch + (long) bytes.getInt(at + LENGTH_AT));
                while (batch < limit && checker.isIntact(bytes, batch, limit, offset)) {
                    tagged.byOffset.put(offset, batch);
                    offset += Batch.length(bytes, batch);
                    batch += Batch.length(bytes, batch);
                }
            }
        }
        return tagged;
    }

    /** One journal's intact batches. No two are for one offset, since a journal that is cut takes a new tag. */
    final class Tagged {
        private final Long2LongHashMap byOffset = new Long2LongHashMap(-1);
        private boolean found;
        private long syncedAtLeast;

        /** Whether this can't be the log that a journal with such a state last wrote. */
        boolean isLostTo(StateFile state) {
            return state.isTagLogged() && !found;
        }

        /** A kept log says nothing of a folder's age, unless a {@link LogClaim} lets it vouch. */
        Tagged orFuller(Tagged kept, boolean vouches) {
            Tagged fuller = kept.byOffset.size() > byOffset.size() ? kept : this;
            fuller.found = found || (vouches && kept.found);
            fuller.syncedAtLeast = Math.max(syncedAtLeast, kept.syncedAtLeast);
            return fuller;
        }

        /** The furthest that a note names. */
        long syncedAtLeast() {
            return syncedAtLeast;
        }

        DirectBuffer buffer() {
            return bytes;
        }

        /** Where the batch for an offset lies in {@link #buffer}, or -1. */
        int find(long offset) {
            return (int) byOffset.get(offset);
        }
    }
}
