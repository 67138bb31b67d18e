package halyard.history;

import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A view of the 4 KB in which a few accounts, each with a slot, keep ranges that cover all their IDs. An ID outside them
 * gets a range of its own, and room is made by joining two neighbours, which only ever covers more.
 *
 * <p>A range also knows how high it reached when each of its last two periods began, which tells old IDs from late ones.
 * One thread adds while others ask, each through a view of its own. A question that meets a change is answered "covered".
 */
final class RangePool {
    static final int BYTES = 4096;

    /** A line less. At a distance of 4 KB, all first lines would compete for a few places in the cache. */
    static final int STRIDE = BYTES - 64;

    static final int EMPTY_BYTES = 64;
    static final int SLOTS = 40;
    static final int TICKS_A_PERIOD = 16;
    static final int MAX_TICK = (int) (SortKey.SPARE_MASK >>> 1);

    // The first line has a version, which is odd during a change, and the number of each slot's first range.
    private static final int LINE_BYTES = 64;
    private static final int STARTS_OFFSET = Long.BYTES;

    /** One line is left over, for a range that is about to be joined. */
    private static final int CAPACITY = STRIDE / LINE_BYTES - 2;

    // Each further line is a range: its highest key, with a stamp in the spare bits, and three bounds relative to that.
    private static final int STAMP_OFFSET = 32;
    private static final int LOW_OFFSET = 40;
    private static final int TOP_BEFORE_PERIOD_OFFSET = 48;
    private static final int TOP_BEFORE_LAST_PERIOD_OFFSET = 56;

    /** In a stamp, below the tick of the last change: its highest ID came into a gap, so more may follow there. */
    private static final int FILLING = 1;

    /** In place of a bound: the range had no ID yet. */
    private static final long EMPTY = -1;

    private static final int MAX_IDLE_GAPS = 8;
    private static final int FILLING_WORTH_TICKS = 8 * TICKS_A_PERIOD;

    /** An account with so few ranges keeps the gaps that it is filling, whatever its neighbours do. */
    private static final int MODEST_RANGES = 3;

    private final SortKey top = new SortKey();
    private final SortKey nextTop = new SortKey();
    private UnsafeBuffer memory = new UnsafeBuffer();
    private int base;

    RangePool wrap(UnsafeBuffer memory, int base) {
        this.memory = memory;
        this.base = base;
        return this;
    }

    /** The rest means nothing. */
    int usedBytes() {
        return at(first(SLOTS)) - base;
    }

    void save(MutableDirectBuffer out, int at) {
        out.putBytes(at, memory, base, usedBytes());
    }

    /** It leaves out the version, which is each replica's own. */
    long digestAfter(long digest) {
        return IndexDigest.ofWords(digest, memory, base + STARTS_OFFSET, base + usedBytes());
    }

    /** Others may be asking meanwhile, if the saved pool is a later state of this one. */
    void restore(DirectBuffer saved, int at) {
        long version = memory.getLong(base);
        memory.putLong(base, version + 1);
        VarHandle.storeStoreFence();
        memory.putBytes(base + STARTS_OFFSET, saved, at + STARTS_OFFSET, EMPTY_BYTES - STARTS_OFFSET);
        memory.putBytes(base + EMPTY_BYTES, saved, at + EMPTY_BYTES, usedBytes() - EMPTY_BYTES);
        memory.putLongRelease(base, version + 2);
    }

    /** Loads a slot's highest range into the cache. The result means nothing, but must be kept. */
    long warm(int slot) {
        return memory.getLong(at(first(slot + 1) - 1));
    }

    /** False if the slot had no such ID by the end of the period that a tick is in. */
    boolean covers(int slot, SortKey key, int tick) {
        long version = memory.getLongVolatile(base);
        int end = first(slot + 1);
        int range = firstNotBelow(key, first(slot), end);
        boolean covered = range < end && reachesDownTo(range, key) && reachedUpTo(range, key, tick / TICKS_A_PERIOD);
        VarHandle.acquireFence();
        return covered || (version & 1) != 0 || memory.getLongVolatile(base) != version;
    }

    /** Ticks must not go back. Returns whether the ID lay among those of two periods ago. */
    boolean add(int slot, SortKey key, int tick) {
        int start = first(slot);
        int end = first(slot + 1);
        int range = firstNotBelow(key, start, end);
        if (range < end && reachesDownTo(range, key)) {
            return reachedUpTo(range, key, tick / TICKS_A_PERIOD - 2);
        }
        long version = memory.getLong(base);
        memory.putLong(base, version + 1);
        VarHandle.storeStoreFence();
        int filling = range < end ? FILLING : 0;
        if (range > start && key.continues(topOf(range - 1))) {
            stamp(range - 1, tick, filling);
            raise(range - 1, key);
        } else if (range < end && topOf(range).continues(key)) {
            memory.putLong(at(range) + LOW_OFFSET, key.moveBound(SortKey.SAME, topOf(range)));
        } else {
            if (range > start) {
                stamp(range - 1, tick, 0);
            }
            insert(slot, range, key, tick << 1 | filling);
            makeRoom(slot, tick);
        }
        memory.putLongRelease(base, version + 2);
        return false;
    }

    /** Most IDs are above all, so the search begins at the top. */
    private int firstNotBelow(SortKey key, int start, int end) {
        int low = start;
        for (int high = end, middle = end - 1; low < high; middle = (low + high) >>> 1) {
            if (key.isAbove(topOf(middle))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean reachesDownTo(int range, SortKey key) {
        return key.compareToBound(memory.getLong(at(range) + LOW_OFFSET), topOf(range)) >= 0;
    }

    private boolean reachedUpTo(int range, SortKey key, int period) {
        long bound = topAfter(range, period);
        return bound != EMPTY && key.compareToBound(bound, topOf(range)) <= 0;
    }

    /** A bound on the IDs that a range had when a period ended. */
    private long topAfter(int range, int period) {
        int periodsSince = (stampOf(range) >>> 1) / TICKS_A_PERIOD - period;
        return periodsSince <= 0
                ? SortKey.SAME
                : memory.getLong(
                        at(range) + (periodsSince == 1 ? TOP_BEFORE_PERIOD_OFFSET : TOP_BEFORE_LAST_PERIOD_OFFSET));
    }

    private void stamp(int range, int tick, int filling) {
        int at = at(range);
        long beforePeriod = topAfter(range, tick / TICKS_A_PERIOD - 1);
        memory.putLong(at + TOP_BEFORE_LAST_PERIOD_OFFSET, topAfter(range, tick / TICKS_A_PERIOD - 2));
        memory.putLong(at + TOP_BEFORE_PERIOD_OFFSET, beforePeriod);
        long lastWord = memory.getLong(at + STAMP_OFFSET) & ~SortKey.SPARE_MASK;
        memory.putLong(at + STAMP_OFFSET, lastWord | (long) tick << 1 | filling);
    }

    private void raise(int range, SortKey key) {
        SortKey old = topOf(range);
        for (int at = at(range) + LOW_OFFSET; at < at(range + 1); at += Long.BYTES) {
            long bound = memory.getLong(at);
            memory.putLong(at, bound == EMPTY ? EMPTY : old.moveBound(bound, key));
        }
        putTop(range, key, stampOf(range));
    }

    private void insert(int slot, int range, SortKey key, int stamp) {
        shift(slot, range, 1);
        putTop(range, key, stamp);
        memory.putLong(at(range) + LOW_OFFSET, SortKey.SAME);
        memory.putLong(at(range) + TOP_BEFORE_PERIOD_OFFSET, EMPTY);
        memory.putLong(at(range) + TOP_BEFORE_LAST_PERIOD_OFFSET, EMPTY);
    }

    /** One source leaves narrower gaps behind it than lie between two sources. One that has lain idle for a period goes first. */
    private void makeRoom(int slot, int tick) {
        if (first(slot + 1) - first(slot) <= MAX_IDLE_GAPS + 1 && first(SLOTS) <= CAPACITY) {
            return;
        }
        int idleGaps = 0;
        int narrowest = -1;
        int mostShared = -1;
        for (int range = first(slot); range < first(slot + 1) - 1; range++) {
            if ((stampOf(range) & FILLING) == 0) {
                idleGaps++;
                int shared =
                        tick - (stampOf(range) >>> 1) > TICKS_A_PERIOD ? Integer.MAX_VALUE : bytesSharedWithNext(range);
                narrowest = shared > mostShared ? range : narrowest;
                mostShared = Math.max(shared, mostShared);
            }
        }
        if (idleGaps > MAX_IDLE_GAPS) {
            joinNext(slot, narrowest);
        } else if (first(SLOTS) > CAPACITY) {
            closeStalestGap();
        }
    }

    private int bytesSharedWithNext(int range) {
        nextTop.read(memory, at(range + 1));
        return topOf(range).bytesSharedWithBound(memory.getLong(at(range + 1) + LOW_OFFSET), nextTop);
    }

    private void closeStalestGap() {
        int stalestSlot = -1;
        int stalest = -1;
        int leastWorth = Integer.MAX_VALUE;
        for (int slot = 0; slot < SLOTS; slot++) {
            int end = first(slot + 1);
            int fillingWorth = end - first(slot) <= MODEST_RANGES ? 2 * MAX_TICK : FILLING_WORTH_TICKS;
            for (int range = first(slot); range < end - 1; range++) {
                int worth = (stampOf(range) >>> 1) + (stampOf(range) & FILLING) * fillingWorth;
                if (worth < leastWorth) {
                    leastWorth = worth;
                    stalestSlot = slot;
                    stalest = range;
                }
            }
        }
        joinNext(stalestSlot, stalest);
    }

    private void joinNext(int slot, int range) {
        int tick = Math.max(stampOf(range), stampOf(range + 1)) >>> 1;
        int filling = stampOf(range + 1) & FILLING;
        stamp(range, tick, filling);
        stamp(range + 1, tick, filling);
        nextTop.read(memory, at(range + 1));
        raise(range, nextTop);
        for (int at = at(range) + TOP_BEFORE_PERIOD_OFFSET; at < at(range + 1); at += Long.BYTES) {
            if (memory.getLong(at + LINE_BYTES) != EMPTY) {
                memory.putLong(at, memory.getLong(at + LINE_BYTES));
            }
        }
        shift(slot, range + 2, -1);
    }

    /** Moves all ranges from one on by a line, which gives that to the slot or takes it away. */
    private void shift(int slot, int from, int lines) {
        memory.putBytes(at(from + lines), memory, at(from), at(first(SLOTS)) - at(from));
        for (int later = slot + 1; later <= SLOTS; later++) {
            memory.putByte(base + STARTS_OFFSET + later, (byte) (first(later) + lines));
        }
    }

    private void putTop(int range, SortKey key, int stamp) {
        for (int i = 0; i < SortKey.WORDS - 1; i++) {
            memory.putLong(at(range) + i * Long.BYTES, key.words[i]);
        }
        memory.putLong(at(range) + STAMP_OFFSET, key.words[SortKey.WORDS - 1] | stamp);
    }

    /** Valid until the next call. */
    private SortKey topOf(int range) {
        top.read(memory, at(range));
        return top;
    }

    private int stampOf(int range) {
        return (int) (memory.getLong(at(range) + STAMP_OFFSET) & SortKey.SPARE_MASK);
    }

    private int first(int slot) {
        return memory.getByte(base + STARTS_OFFSET + slot);
    }

    private int at(int range) {
        return base + (1 + range) * LINE_BYTES;
    }
}
