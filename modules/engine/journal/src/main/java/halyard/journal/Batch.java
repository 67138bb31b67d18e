package halyard.journal;

import halyard.orders.FeatureLevel;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The header of a batch of entries, the unit that is shipped, synced and made final. A batch without entries is an
 * epoch's start record.
 *
 * <p>The checksum covers the batch's offset and the checksum before it, so neither a recycled file's old bytes nor a
 * tail that was cut can be read as part of the journal. The first batch has its shard's mark for the checksum before it,
 * so nor can another shard's.
 */
public final class Batch {
    public static final int HEADER_LENGTH = 28;
    public static final int MAX_START_RECORD_LENGTH = HEADER_LENGTH + 1 + Integer.BYTES;

    private static final int CHECKSUM = 0;
    private static final int PREVIOUS = 4;
    private static final int LENGTH = 8;
    private static final int EPOCH = 12;
    private static final int TIME = 16;
    private static final int NOT_FINAL_BYTES = 24;
    /** A start record's first byte is this for {@link FeatureLevel#TRAILS}, and one more for each later level. No entry starts so. */
    private static final int FIRST_START_TAG = 0x40;

    /** A bit beside the count of positions in doubt. */
    private static final int BARS_ORDERS = 1 << 31;

    private final CRC32C crc = new CRC32C();
    private final byte[] scratch;
    private final UnsafeBuffer scratchView;

    public Batch(int maxLength) {
        scratch = new byte[Long.BYTES + maxLength];
        scratchView = new UnsafeBuffer(scratch);
    }

    public static int length(DirectBuffer buffer, int batch) {
        return buffer.getInt(batch + LENGTH);
    }

    public static int checksum(DirectBuffer buffer, int batch) {
        return buffer.getInt(batch + CHECKSUM);
    }

    public static int previousChecksum(DirectBuffer buffer, int batch) {
        return buffer.getInt(batch + PREVIOUS);
    }

    /** Whether it goes on from the batch with this checksum. A journal begun before format 5 has 0 for its mark. */
    static boolean follows(DirectBuffer buffer, int batch, long offset, int checksum, ReplicaIdentity owner) {
        int previous = previousChecksum(buffer, batch);
        return previous == checksum || (offset == 0 && previous == (int) owner.shardMark());
    }

    public static int epoch(DirectBuffer buffer, int batch) {
        return buffer.getInt(batch + EPOCH);
    }

    public static long timeMicros(DirectBuffer buffer, int batch) {
        return buffer.getLong(batch + TIME);
    }

    public static boolean isStartRecord(DirectBuffer buffer, int batch) {
        return length(buffer, batch) == entriesStart(buffer, batch);
    }

    /** Where the entries start in the batch. */
    public static int entriesStart(DirectBuffer buffer, int batch) {
        return featureLevel(buffer, batch) == FeatureLevel.FIRST ? HEADER_LENGTH : MAX_START_RECORD_LENGTH;
    }

    /** The {@link FeatureLevel} that a start record names. Any other batch has the first. */
    public static int featureLevel(DirectBuffer buffer, int batch) {
        if (length(buffer, batch) != MAX_START_RECORD_LENGTH) {
            return FeatureLevel.FIRST;
        }
        int level = FeatureLevel.TRAILS + buffer.getByte(batch + HEADER_LENGTH) - FIRST_START_TAG;
        return level >= FeatureLevel.TRAILS && level <= FeatureLevel.CURRENT ? level : FeatureLevel.FIRST;
    }

    /** How many positions just before a start record may have held other entries in a history that is now lost. */
    public static int positionsInDoubt(DirectBuffer buffer, int batch) {
        return startFacts(buffer, batch) & ~BARS_ORDERS;
    }

    /** Whether the era that a start record begins takes no order until an operator opens it. */
    public static boolean barsOrders(DirectBuffer buffer, int batch) {
        return (startFacts(buffer, batch) & BARS_ORDERS) != 0;
    }

    private static int startFacts(DirectBuffer buffer, int batch) {
        return entriesStart(buffer, batch) == HEADER_LENGTH ? 0 : buffer.getInt(batch + HEADER_LENGTH + 1);
    }

    /** One that has yet to be stamped. It fills its buffer. */
    public static MutableDirectBuffer newStartRecord(int featureLevel, int positionsInDoubt, boolean barsOrders) {
        if (featureLevel == FeatureLevel.FIRST) {
            return new UnsafeBuffer(new byte[HEADER_LENGTH]);
        }
        var record = new UnsafeBuffer(new byte[MAX_START_RECORD_LENGTH]);
        record.putByte(HEADER_LENGTH, (byte) (FIRST_START_TAG + featureLevel - FeatureLevel.TRAILS));
        record.putInt(HEADER_LENGTH + 1, positionsInDoubt | (barsOrders ? BARS_ORDERS : 0));
        return record;
    }

    /** How far the journal was known to be final when the batch at {@code offset} was stamped. */
    public static long finalWhenStamped(DirectBuffer buffer, int batch, long offset) {
        return offset - buffer.getInt(batch + NOT_FINAL_BYTES);
    }

    /** Whether a whole, undamaged batch for this journal offset starts at {@code batch} and ends by {@code limit}. */
    public boolean isIntact(DirectBuffer buffer, int batch, int limit, long offset) {
        if (limit - batch < HEADER_LENGTH) {
            return false;
        }
        int length = length(buffer, batch);
        return length >= HEADER_LENGTH
                && length <= Math.min(scratch.length - Long.BYTES, limit - batch)
                && compute(buffer, batch, offset) == checksum(buffer, batch);
    }

    void stamp(
            MutableDirectBuffer batch,
            int length,
            long offset,
            int previous,
            int epoch,
            long timeMicros,
            long knownFinal) {
        batch.putInt(PREVIOUS, previous);
        batch.putInt(LENGTH, length);
        batch.putInt(EPOCH, epoch);
        batch.putLong(TIME, timeMicros);
        batch.putInt(NOT_FINAL_BYTES, Math.toIntExact(offset - knownFinal));
        batch.putInt(CHECKSUM, compute(batch, 0, offset));
    }

    private int compute(DirectBuffer buffer, int batch, long offset) {
        int covered = length(buffer, batch) - PREVIOUS;
        scratchView.putLong(0, offset);
        buffer.getBytes(batch + PREVIOUS, scratch, Long.BYTES, covered);
        crc.reset();
        crc.update(scratch, 0, Long.BYTES + covered);
        return (int) crc.getValue();
    }
}
