package halyard.history;

import halyard.orders.ClientId;
import halyard.runtime.DirectMemory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * For each account, ranges that cover every ID it has used or reserved, in memory that doesn't grow with age. An ID
 * outside them is new. The indexer's thread adds the log's IDs in order, while others ask through a {@link Reader}.
 */
final class IdRanges {
    /**
     * What stored ranges depend on.
     *
     * @param pageBytes the unit in which pools take memory, and the size of the stems' marks
     * @param tickBytes how much log makes one tick of a {@link RangePool}'s time
     */
    record Layout(long seed, int pageBytes, int pages, long tickBytes) {
        static Layout of(HistorySettings settings, long seed) {
            int pageBytes = Math.max(RangePool.BYTES, settings.slabBytes());
            long tickBytes = Math.max(1, settings.periodBytes() / RangePool.TICKS_A_PERIOD);
            return new Layout(seed, pageBytes, (int) (settings.rangesBytes() / pageBytes), tickBytes);
        }

        long fingerprint() {
            return ((seed * 31 + pageBytes) * 31 + pages) * 31 + tickBytes;
        }

        int poolsPerPage() {
            return pageBytes / RangePool.BYTES;
        }

        long bytes() {
            return (long) pages * pageBytes;
        }
    }

    /** The stems' marks as they were at an offset. They tell a counter that is only late, as after a takeover, from an old one. */
    private record EarlierStems(long end, StemMarks marks) {}

    private static final int WAITING = 128;
    private static final long NO_DOUBT = Long.MAX_VALUE;

    /** It takes all its memory at once if the process has room for this many like it. */
    private static final int AMPLE_ROOM = 32;

    /** One for each period that the filter may cover. */
    private static final int MAX_EARLIER_STEMS = 6;

    final Layout layout;
    final StemMarks stems;

    /** What a copy of the pools would take. */
    long usedBytes;

    private final int pools;
    private final Storage storage;
    private final int poolBits;

    /** Each is made on first use. */
    private final AtomicReferenceArray<@Nullable UnsafeBuffer> pages;

    /** A first spike uses every page at once, and fresh memory can be so slow to touch that acks wait for it. */
    private final ArrayDeque<UnsafeBuffer> reserved = new ArrayDeque<>();

    private final RangePool[] waitingPools = new RangePool[WAITING];
    private final int[] slots = new int[WAITING];
    private final SortKey[] keys = new SortKey[WAITING];
    private int waiting;
    private int tick;
    private boolean takesBlock;
    private long added;
    private long end;
    private volatile long proofOffset = NO_DOUBT;
    private volatile long unordered;
    private volatile EarlierStems[] earlierStems = {};

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    /** Its memory must then be filled with what was stored at {@code end}. */
    IdRanges(Storage storage, Layout layout, long end) {
        this.storage = storage;
        this.layout = layout;
        this.end = end;
        added = end;
        poolBits = Integer.numberOfTrailingZeros(layout.poolsPerPage());
        pools = layout.pages << poolBits;
        pages = new AtomicReferenceArray<>(layout.pages);
        stems = new StemMarks(storage.allocate(layout.pageBytes).view, layout.seed);
        Arrays.setAll(keys, i -> new SortKey());
        Arrays.setAll(waitingPools, i -> new RangePool());
        while (layout.bytes() * AMPLE_ROOM <= DirectMemory.STATED_LIMIT && reserved.size() < layout.pages) {
            reserved.add(storage.allocate(layout.pageBytes).view);
        }
    }

    /** They cover the log up to here. */
    long end() {
        return end;
    }

    /** How far they may rule IDs out. */
    long trustedEnd() {
        return isInDoubt() ? 0 : end;
    }

    /** For a peer's. They rule nothing out, and stop at the offset where they can be compared with the other peer's. */
    void doubtUntil(long offset) {
        proofOffset = offset;
    }

    void endDoubt() {
        proofOffset = NO_DOUBT;
    }

    boolean isInDoubt() {
        return proofOffset != NO_DOUBT;
    }

    long proofOffset() {
        return proofOffset;
    }

    /** On the indexer's thread. They follow from the log alone, so all replicas have the same at one offset. */
    long digest() {
        long digest = IndexDigest.ofWords(0, stems.slots, 0, layout.pageBytes);
        var pool = new RangePool();
        for (int number = 0; number < pools; number++) {
            digest = find(number, pool) ? pool.digestAfter(digest) : digest;
        }
        return digest;
    }

    /** On the indexer's thread, while they are in doubt. */
    void clear() {
        var zeros = new UnsafeBuffer(new byte[layout.pageBytes]);
        stems.restore(zeros, 0);
        earlierStems = new EarlierStems[0];
        for (int number = 0; number < layout.pages; number++) {
            UnsafeBuffer page = pages.getAndSet(number, null);
            if (page != null) {
                page.putBytes(0, zeros, 0, layout.pageBytes);
                reserved.add(page);
            }
        }
        usedBytes = 0;
        added = 0;
    }

    /** See {@link History#unorderedIds}. */
    long unordered() {
        return unordered;
    }

    /** On the loop's thread, after a job that has added blocks and flushed. */
    void publish() {
        end = added;
    }

    /** How far the indexer's thread has added. */
    long added() {
        return added;
    }

    /** Its memory has been overwritten with what a peer stored at a later offset. */
    void skipTo(long offset) {
        added = offset;
    }

    /** Comes before a block's IDs. They are taken only if it is the next block that the ranges lack. */
    void beginBlock(long offset, int length) {
        takesBlock = offset == added && offset < proofOffset;
        if (takesBlock) {
            if (tickAt(offset) != tick) {
                flush();
                tick = tickAt(offset);
            }
            keepStemsIfDue();
            added += length;
        }
    }

    /** It may not take effect until {@link #flush}. */
    void add(int account, ClientId id) {
        if (takesBlock) {
            stems.raise(id);
            make(poolOf(account), waitingPools[waiting]);
            slots[waiting] = slotOf(account);
            keys[waiting].set(id);
            if (++waiting == WAITING) {
                flush();
            }
        }
    }

    void flush() {
        // The fewer instructions a loop has, the more of its cache misses overlap.
        long sum = 0;
        for (int i = 0; i < waiting; i++) {
            sum += waitingPools[i].usedBytes();
        }
        for (int i = 0; i < waiting; i++) {
            sum += waitingPools[i].warm(slots[i]);
        }
        loaded = sum;
        long count = unordered;
        for (int i = 0; i < waiting; i++) {
            RangePool pool = waitingPools[i];
            usedBytes -= pool.usedBytes();
            count += pool.add(slots[i], keys[i], tick) ? 1 : 0;
            usedBytes += pool.usedBytes();
        }
        unordered = count;
        waiting = 0;
    }

    /** Points a view at a pool, unless that has no memory yet. */
    boolean find(int number, RangePool view) {
        UnsafeBuffer page = pages.get(number >>> poolBits);
        if (page != null) {
            view.wrap(page, (number & ((1 << poolBits) - 1)) * RangePool.STRIDE);
        }
        return page != null;
    }

    RangePool make(int number, RangePool view) {
        while (!find(number, view)) {
            pages.set(
                    number >>> poolBits,
                    reserved.isEmpty() ? storage.allocate(layout.pageBytes).view : reserved.remove());
            usedBytes += (long) layout.poolsPerPage() * RangePool.EMPTY_BYTES;
        }
        return view;
    }

    private void keepStemsIfDue() {
        EarlierStems[] kept = earlierStems;
        if (kept.length == 0 || added - kept[kept.length - 1].end >= layout.tickBytes * RangePool.TICKS_A_PERIOD) {
            kept = Arrays.copyOfRange(kept, kept.length == MAX_EARLIER_STEMS ? 1 : 0, kept.length + 1);
            kept[kept.length - 1] = new EarlierStems(added, stems.copy());
            earlierStems = kept;
        }
    }

    /** The lowest marks that cover all before an offset. */
    private StemMarks stemsBefore(long offset) {
        for (EarlierStems earlier : earlierStems) {
            if (earlier.end >= offset) {
                return earlier.marks;
            }
        }
        return stems;
    }

    /** A firm's accounts are neighbours, and so get different pools. Accounts past the last slot share the first. */
    private int poolOf(int account) {
        return (account & Integer.MAX_VALUE) % pools;
    }

    private int slotOf(int account) {
        return (account & Integer.MAX_VALUE) / pools % RangePool.SLOTS;
    }

    private int tickAt(long offset) {
        return (int) Math.min(RangePool.MAX_TICK, offset / layout.tickBytes);
    }

    /** For one thread. */
    final class Reader {
        private final RangePool view = new RangePool();
        private final SortKey key = new SortKey();

        /** False if the log before an offset, which the ranges must have reached, lacks the ID. */
        boolean mayHoldBefore(long offset, int account, ClientId id) {
            if (stemsBefore(offset).isBelow(id) || !find(poolOf(account), view)) {
                return false;
            }
            key.set(id);
            return view.covers(slotOf(account), key, tickAt(offset - 1));
        }

        /** Loads what these accounts need into the cache, all at once. The result means nothing, but must be kept. */
        long warm(int[] wanted, int count) {
            long sum = 0;
            for (int i = 0; i < count; i++) {
                sum += find(poolOf(wanted[i]), view) ? view.usedBytes() : 0;
            }
            for (int i = 0; i < count; i++) {
                sum += find(poolOf(wanted[i]), view) ? view.warm(slotOf(wanted[i])) : 0;
            }
            return sum;
        }
    }
}
