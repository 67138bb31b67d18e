package halyard.history;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;

/** The index entries of one stretch of the tail: a hash table that is filled once, and never grows or deletes. */
final class RecentTable {
    // A slot holds the low 22 bits of the hash's head, and the place relative to the table's start. Zero is empty.
    private static final int PLACE_BITS = 42;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

    private static final int LAST_IN_LINE = BitUtil.CACHE_LINE_LENGTH / Long.BYTES - 1;

    final int capacity;
    long start;
    long end;
    int count;

    private final IoBuffer memory;
    private final UnsafeBuffer slots;
    private final int mask;
    private final int shift;

    RecentTable(Storage storage, int capacity) {
        this.capacity = capacity;
        int slotCount = BitUtil.findNextPositivePowerOfTwo(2 * capacity);
        memory = storage.allocateForTail(slotCount * Long.BYTES);
        slots = memory.view;
        mask = slotCount - 1;
        shift = IdHasher.BITS - Integer.numberOfTrailingZeros(slotCount);
    }

    RecentTable cleared() {
        memory.zero();
        count = 0;
        return this;
    }

    /** Loads the slots of these hashes into the cache. One of many misses in a tight loop costs a tenth of one alone. */
    long warm(long[] hashes, int hashCount) {
        byte[] base = slots.byteArray();
        long first = slots.addressOffset();
        int homeShift = shift;
        long sum = 0;
        for (int i = 0; i < hashCount; i++) {
            sum += UnsafeApi.getLong(base, first + (hashes[i] >>> homeShift) * Long.BYTES);
        }
        return sum;
    }

    void add(long hash, long place) {
        int slot = home(hash);
        while (entry(slot) != 0) {
            slot = after(slot, hash);
        }
        slots.putLong(slot * Long.BYTES, IdHasher.head(hash) << PLACE_BITS | (place - Place.base(start)));
        count++;
    }

    /** The first slot that may hold this hash, or -1. */
    int first(long hash) {
        return scan(home(hash), hash);
    }

    int next(int slot, long hash) {
        return scan(after(slot, hash), hash);
    }

    long place(int slot) {
        return Place.base(start) + (entry(slot) & PLACE_MASK);
    }

    private int scan(int from, long hash) {
        for (int slot = from; ; slot = after(slot, hash)) {
            long entry = entry(slot);
            if (entry == 0) {
                return -1;
            }
            if ((entry & ~PLACE_MASK) == IdHasher.head(hash) << PLACE_BITS) {
                return slot;
            }
        }
    }

    /** A search goes round its cache line before it takes the next, which {@link #warm} has not loaded. */
    private int after(int slot, long hash) {
        int inLine = (slot + 1) & LAST_IN_LINE;
        int line = slot & ~LAST_IN_LINE;
        return (inLine == (home(hash) & LAST_IN_LINE) ? (line + LAST_IN_LINE + 1) & mask : line) | inLine;
    }

    private int home(long hash) {
        return (int) (hash >>> shift);
    }

    private long entry(int slot) {
        return slots.getLong(slot * Long.BYTES);
    }
}
