package halyard.engine;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import org.agrona.BitUtil;

/**
 * The IDs of actions that are in the journal and not yet in the history. They leave in the order that they came, so
 * entries lie in a ring, and a hash chain simply ends at the first entry that has left.
 */
final class InFlightIds {
    static final long ABSENT = -1;

    private static final int STRIDE = 8;
    private static final int OLDER = 0;
    private static final int SCOPE = 1;
    private static final int BATCH = 2;
    private static final int ID = 3;
    private static final long RESERVATION = Long.MIN_VALUE;
    /** Below its newest entry's number, a bucket has a bit for each entry's hash, so most lookups read no entry. */
    private static final int SUMMARY_BITS = 16;

    private final long hashSeed;
    private final int capacity;
    private final long[] entries;
    private final long[] newestByHash;
    private long oldest = 1;
    private long next = 1;

    InFlightIds(int capacity, long hashSeed) {
        this.capacity = BitUtil.findNextPositivePowerOfTwo(capacity);
        this.hashSeed = hashSeed;
        entries = new long[this.capacity * STRIDE];
        newestByHash = new long[Math.max(1, this.capacity / 8)];
    }

    int free() {
        return capacity - (int) (next - oldest);
    }

    int capacity() {
        return capacity;
    }

    void clear() {
        oldest = next;
    }

    /** Notes an action's own ID, and the one that it reserves if it does. Needs two free places. */
    void add(Action action, long batchOffset) {
        add(action, action.clientId, 0, batchOffset);
        // Any number of cancels may name one ID, and an entry for each would make one long chain.
        if (action.kind == ActionKind.CANCEL && action.reservation && !isReserved(action, action.refId)) {
            add(action, action.refId, RESERVATION, batchOffset);
        }
    }

    void forgetBefore(long matchedOffset) {
        while (oldest < next && entries[indexOf(oldest) + BATCH] < matchedOffset) {
            oldest++;
        }
    }

    /** The offset of the batch whose action has this ID in the given action's scope, or {@link #ABSENT}. */
    long batchOf(Action scope, ClientId id) {
        return find(scope, id, 0);
    }

    boolean isReserved(Action scope, ClientId id) {
        return find(scope, id, RESERVATION) != ABSENT;
    }

    /** Loads the bucket of an ID into the cache. The result means nothing, but must be kept. */
    long warm(Action scope, ClientId id) {
        return newestByHash[bucketOf(id.quickHash(hashSeed, scope.account, scope.instrument))];
    }

    private void add(Action scope, ClientId id, long kind, long batchOffset) {
        long hash = id.quickHash(hashSeed, scope.account, scope.instrument);
        int bucket = bucketOf(hash);
        long older = newestByHash[bucket] >>> SUMMARY_BITS;
        long summary = older < oldest ? 0 : newestByHash[bucket] & ((1 << SUMMARY_BITS) - 1);
        int entry = indexOf(next);
        entries[entry + OLDER] = older;
        entries[entry + SCOPE] = scopeOf(scope) | kind;
        entries[entry + BATCH] = batchOffset;
        for (int i = 0; i < ClientId.WORDS; i++) {
            entries[entry + ID + i] = id.word(i);
        }
        newestByHash[bucket] = next++ << SUMMARY_BITS | summary | summaryBit(hash);
    }

    private long find(Action scope, ClientId id, long kind) {
        long wanted = scopeOf(scope) | kind;
        long hash = id.quickHash(hashSeed, scope.account, scope.instrument);
        long newest = newestByHash[bucketOf(hash)];
        if ((newest & summaryBit(hash)) == 0) {
            return ABSENT;
        }
        for (long at = newest >>> SUMMARY_BITS; at >= oldest; at = entries[indexOf(at) + OLDER]) {
            int entry = indexOf(at);
            long difference = entries[entry + SCOPE] ^ wanted;
            for (int i = 0; i < ClientId.WORDS; i++) {
                difference |= entries[entry + ID + i] ^ id.word(i);
            }
            if (difference == 0) {
                return entries[entry + BATCH];
            }
        }
        return ABSENT;
    }

    private int bucketOf(long hash) {
        return (int) hash & (newestByHash.length - 1);
    }

    private static long summaryBit(long hash) {
        return 1L << (hash >>> 60);
    }

    private int indexOf(long number) {
        return ((int) number & (capacity - 1)) * STRIDE;
    }

    private static long scopeOf(Action action) {
        return (long) action.account << 32 | action.instrument;
    }
}
