package halyard.check;

import halyard.orders.Sharding;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * A subscriber's knowledge that, up to a position, a shard's instruments had gone no further than these numbers.
 *
 * @param instruments those subscribed to; none means all
 * @param restAreZero whether a subscribed instrument that is not in {@code sequences} is known to be at 0
 * @param snapshot the number of the snapshot that told it so, or 0
 */
record Watermark(
        int shard,
        int shardCount,
        long position,
        Set<Integer> instruments,
        Long2LongHashMap sequences,
        boolean restAreZero,
        int snapshot,
        long seenAt) {
    static final long UNKNOWN = -1;

    long sequenceOf(int instrument) {
        if (Sharding.shardOf(instrument, shardCount) != shard
                || !(instruments.isEmpty() || instruments.contains(instrument))) {
            return UNKNOWN;
        }
        return sequences.getOrDefault(instrument, restAreZero ? 0 : UNKNOWN);
    }
}
