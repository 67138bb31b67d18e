package halyard.gateway.core;

import halyard.orders.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** A shard's unanswered attempts, by number, by ID and by age. It grows to its working size and then makes no garbage. */
final class AttemptTable {
    private static final int SLOT_BITS = 24;

    private final int shard;
    private final int capacity;
    private final long seed;
    private final @Nullable Attempt[] buckets;
    private final List<Attempt> slots = new ArrayList<>();
    private final ArrayDeque<Attempt> free = new ArrayDeque<>();
    private @Nullable Attempt oldest;
    private @Nullable Attempt newest;

    AttemptTable(int shard, int capacity, long seed) {
        if (capacity < 8 || capacity > 1 << SLOT_BITS) {
            throw new IllegalArgumentException("pending attempts must be 8 to " + (1 << SLOT_BITS));
        }
        this.shard = shard;
        this.capacity = capacity;
        this.seed = seed;
        buckets = new Attempt[BitUtil.findNextPositivePowerOfTwo(capacity / 4)];
    }

    /**
     * Whether the session may add an attempt and leave {@code reservedEighths} of the table alone. It may have only
     * as many as are still free, so however loud it is, it leaves half of the room to others.
     */
    boolean admits(Session session, int reservedEighths) {
        int room = capacity - capacity / 8 * reservedEighths - (slots.size() - free.size());
        return session.pendingAttempts[shard] < room;
    }

    boolean isFull() {
        return slots.size() - free.size() == capacity;
    }

    Attempt add(Session session, Action action) {
        Attempt attempt = free.pollLast();
        if (attempt == null) {
            attempt = new Attempt(slots.size());
            slots.add(attempt);
        }
        attempt.session = session;
        session.pendingAttempts[shard]++;
        attempt.action.set(action);
        attempt.bucket = bucketOf(action);
        attempt.nextInBucket = buckets[attempt.bucket];
        buckets[attempt.bucket] = attempt;
        attempt.older = newest;
        attempt.newer = null;
        if (newest == null) {
            oldest = attempt;
        } else {
            newest.newer = attempt;
        }
        newest = attempt;
        return attempt;
    }

    /** Makes {@link #find} forget the attempt's present number, so that late answers to it are ignored. */
    void renumber(Attempt attempt) {
        attempt.number += 1L << SLOT_BITS;
    }

    @Nullable
    Attempt find(long number) {
        int slot = (int) number & ((1 << SLOT_BITS) - 1);
        return slot < slots.size() && slots.get(slot).number == number ? slots.get(slot) : null;
    }

    /** The start of a chain, newest first, that holds all attempts at this action among others. */
    @Nullable
    Attempt candidatesFor(Action action) {
        return buckets[bucketOf(action)];
    }

    @Nullable
    Attempt oldest() {
        return oldest;
    }

    void remove(Attempt attempt) {
        Attempt before = null;
        for (Attempt at = buckets[attempt.bucket]; at != null && !at.equals(attempt); at = at.nextInBucket) {
            before = at;
        }
        if (before == null) {
            buckets[attempt.bucket] = attempt.nextInBucket;
        } else {
            before.nextInBucket = attempt.nextInBucket;
        }
        if (attempt.older == null) {
            oldest = attempt.newer;
        } else {
            attempt.older.newer = attempt.newer;
        }
        if (attempt.newer == null) {
            newest = attempt.older;
        } else {
            attempt.newer.older = attempt.older;
        }
        attempt.owner().pendingAttempts[shard]--;
        attempt.session = null;
        renumber(attempt);
        free.add(attempt);
    }

    /** Whether so many attempts at this very action are pending that more would only lengthen their chain. */
    boolean isCrowded(Action action, int limit) {
        int count = 0;
        for (Attempt at = candidatesFor(action); at != null; at = at.nextInBucket) {
            count += at.isFor(action) ? 1 : 0;
        }
        return count >= limit;
    }

    private int bucketOf(Action action) {
        return (int) action.clientId.quickHash(seed + action.session, action.account, action.instrument)
                & (buckets.length - 1);
    }
}
