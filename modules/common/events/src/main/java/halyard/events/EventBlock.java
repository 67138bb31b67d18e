package halyard.events;

import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The header of a block of events. A shard's history is a run of such blocks, byte for byte the same on every replica,
 * so a byte offset names the same place everywhere.
 *
 * <p>Each journal entry makes one group of events at the next position, from 1. A block holds whole events from
 * entries with one epoch and time. A group with many fills runs on through later blocks.
 */
public final class EventBlock {
    public static final int HEADER_LENGTH = 32;
    public static final int MAX_LENGTH = 8192;
    /** The most history that an excerpt can stand for. */
    public static final int MAX_SPAN = Short.MAX_VALUE;

    private static final int CHECKSUM = 0;
    private static final int LENGTH = 4;
    private static final int POSITION = 8;
    private static final int TIME = 16;
    private static final int EPOCH = 24;
    private static final int GROUPS_ENDED = 28;
    private static final int CONTINUES = 30;
    // An excerpt keeps its span above the lowest bit of CONTINUES.
    private static final int SPAN_SHIFT = 1;
    /** The highest bit of GROUPS_ENDED. */
    private static final short UNTRADED_ENDINGS = Short.MIN_VALUE;

    private final CRC32C crc = new CRC32C();
    private final byte[] scratch = new byte[MAX_LENGTH];

    /** The block's length, header included. */
    public static int length(DirectBuffer buffer, int block) {
        return buffer.getInt(block + LENGTH);
    }

    /** How much of the history the block stands for. That is its length, unless it is an excerpt. */
    public static int span(DirectBuffer buffer, int block) {
        int span = Short.toUnsignedInt(buffer.getShort(block + CONTINUES)) >>> SPAN_SHIFT;
        return span == 0 ? length(buffer, block) : span;
    }

    /** The position of the block's first event. */
    public static long position(DirectBuffer buffer, int block) {
        return buffer.getLong(block + POSITION);
    }

    /** The last position whose group is complete at the end of this block. */
    public static long lastCompletePosition(DirectBuffer buffer, int block) {
        return position(buffer, block) + (buffer.getShort(block + GROUPS_ENDED) & ~UNTRADED_ENDINGS) - 1;
    }

    /**
     * Whether its batch began with {@link halyard.orders.FeatureLevel#UNTRADED_ENDINGS} in force. Each block says so,
     * since any stretch of the index may be rebuilt by itself.
     */
    public static boolean indexesUntradedEndings(DirectBuffer buffer, int block) {
        return (buffer.getShort(block + GROUPS_ENDED) & UNTRADED_ENDINGS) != 0;
    }

    /** Whether the block starts with fills of a group that began in an earlier one. */
    public static boolean continuesGroup(DirectBuffer buffer, int block) {
        return (buffer.getShort(block + CONTINUES) & 1) != 0;
    }

    public static long timeMicros(DirectBuffer buffer, int block) {
        return buffer.getLong(block + TIME);
    }

    public static int epoch(DirectBuffer buffer, int block) {
        return buffer.getInt(block + EPOCH);
    }

    public static int checksum(DirectBuffer buffer, int block) {
        return buffer.getInt(block + CHECKSUM);
    }

    /** Whether a whole, undamaged block starts at {@code block} and ends by {@code limit}. */
    public boolean isIntact(DirectBuffer buffer, int block, int limit) {
        if (limit - block < HEADER_LENGTH) {
            return false;
        }
        int length = length(buffer, block);
        return length > HEADER_LENGTH
                && length <= Math.min(MAX_LENGTH, limit - block)
                && compute(buffer, block) == checksum(buffer, block);
    }

    /** Whether there are only whole, undamaged blocks from {@code first} to {@code limit}. */
    public boolean areIntact(DirectBuffer buffer, int first, int limit) {
        int block = first;
        while (isIntact(buffer, block, limit)) {
            block += length(buffer, block);
        }
        return block == limit;
    }

    static void begin(MutableDirectBuffer block, long position, int epoch, long timeMicros, boolean continues) {
        block.putLong(POSITION, position);
        block.putLong(TIME, timeMicros);
        block.putInt(EPOCH, epoch);
        block.putShort(CONTINUES, (short) (continues ? 1 : 0));
    }

    static void markAsExcerpt(MutableDirectBuffer header, int span) {
        header.putShort(CONTINUES, (short) ((header.getShort(CONTINUES) & 1) | span << SPAN_SHIFT));
    }

    void seal(MutableDirectBuffer block, int length, int groupsEnded, boolean indexesUntradedEndings) {
        block.putShort(GROUPS_ENDED, (short) (groupsEnded | (indexesUntradedEndings ? UNTRADED_ENDINGS : 0)));
        seal(block, length);
    }

    void seal(MutableDirectBuffer block, int length) {
        block.putInt(LENGTH, length);
        block.putInt(CHECKSUM, compute(block, 0));
    }

    private int compute(DirectBuffer buffer, int block) {
        int count = length(buffer, block) - LENGTH;
        byte[] array = buffer.byteArray();
        crc.reset();
        if (array != null) {
            buffer.boundsCheck(block + LENGTH, count);
            crc.update(array, buffer.wrapAdjustment() + block + LENGTH, count);
        } else {
            buffer.getBytes(block + LENGTH, scratch, 0, count);
            crc.update(scratch, 0, count);
        }
        return (int) crc.getValue();
    }
}
