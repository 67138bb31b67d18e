package halyard.history;

import halyard.orders.ClientId;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds on the counters in the runs. An ID above its bound is in none of them, however full the filter is.
 *
 * <p>There is a bound for each stem, which suits a counter for a session or a whole firm, and one for each account and
 * stem. A slot has bounds for the first two names that come to it and a third for all others, so crowding only makes
 * bounds higher. The indexer's thread raises them while the loop's reads them; an old value is still a bound for the
 * runs that the loop knows.
 */
final class CounterMarks {
    // A slot is two four-byte names and three eight-byte bounds.
    private static final int SLOT_BYTES = 32;
    private static final int NAMES = 2;
    private static final int BOUNDS_OFFSET = 8;
    private static final int WAITING = 128;

    /** The first page is for stems and the rest are for accounts. Each is made on first use. */
    final AtomicReferenceArray<@Nullable IoBuffer> pages;

    final long seed;

    private final Storage storage;
    private final int slotBits;
    private final int slotMask;
    private final int accountPageMask;

    private final int[] accounts = new int[WAITING];
    private final long[] stems = new long[WAITING];
    private final long[] counters = new long[WAITING];
    private int waiting;
    private long end;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    CounterMarks(Storage storage, long seed) {
        this.storage = storage;
        this.seed = seed;
        HistorySettings settings = storage.settings;
        slotMask = settings.slabBytes() / SLOT_BYTES - 1;
        slotBits = Integer.bitCount(slotMask);
        accountPageMask = (int) Long.highestOneBit(settings.marksBytes() / settings.slabBytes()) - 1;
        pages = new AtomicReferenceArray<>(accountPageMask + 2);
    }

    /** The bounds hold for the log up to here. */
    long end() {
        return end;
    }

    /** Records that all IDs in this stretch of the log have been through {@link #raise}. */
    void cover(long from, long to) {
        if (from <= end) {
            end = Math.max(end, to);
        }
    }

    /** Part of {@link #isAbove}, for which the few bounds that it reads stay in the cache. */
    boolean isAboveItsStem(ClientId id) {
        return id.isCounter() && isAboveStem(id.counter(), id.stemHash(seed));
    }

    private boolean isAboveStem(long counter, long stem) {
        return counter > bound(0, (int) stem, name(stem, 0));
    }

    boolean isAbove(int account, ClientId id) {
        if (!id.isCounter()) {
            return false;
        }
        long stem = id.stemHash(seed);
        long counter = id.counter();
        return isAboveStem(counter, stem) || counter > bound(pageOf(account), account, name(stem, account));
    }

    /** For the indexer's thread. It may not take effect until {@link #flush}. */
    void raise(int account, ClientId id) {
        if (id.isCounter()) {
            accounts[waiting] = account;
            stems[waiting] = id.stemHash(seed);
            counters[waiting] = id.counter();

            if (++waiting == WAITING) {
                flush();
            }
        }
    }

    void flush() {
        // Misses in a tight loop overlap.
        long sum = 0;
        for (int i = 0; i < waiting; i++) {
            sum += page(pageOf(accounts[i])).getLong(slot(accounts[i]));
        }
        loaded = sum;
        for (int i = 0; i < waiting; i++) {
            raise(page(0), slot((int) stems[i]), name(stems[i], 0), counters[i]);
            raise(page(pageOf(accounts[i])), slot(accounts[i]), name(stems[i], accounts[i]), counters[i]);
        }
        waiting = 0;
    }

    private int slot(int number) {
        return (number & slotMask) * SLOT_BYTES;
    }

    private int pageOf(int account) {
        return 1 + (account >>> slotBits & accountPageMask);
    }

    private static int name(long stem, int account) {
        return ((int) (stem >>> 32) + account) << 1 | 1;
    }

    private long bound(int pageNumber, int slotNumber, int name) {
        IoBuffer page = pages.get(pageNumber);
        if (page == null) {
            return 0;
        }
        int slot = slot(slotNumber);
        return page.view.getLong(slot + BOUNDS_OFFSET + way(page.view, slot, name) * Long.BYTES);
    }

    private UnsafeBuffer page(int number) {
        IoBuffer page = pages.get(number);
        if (page == null) {
            page = storage.allocate(storage.settings.slabBytes());
            pages.set(number, page);
        }
        return page.view;
    }

    private static void raise(UnsafeBuffer page, int slot, int name, long counter) {
        int way = way(page, slot, name);
        if (way < NAMES) {
            page.putInt(slot + way * Integer.BYTES, name);
        }
        int at = slot + BOUNDS_OFFSET + way * Long.BYTES;
        page.putLong(at, Math.max(counter, page.getLong(at)));
    }

    /** The way with this name, or the first free one, or the one for all others. */
    private static int way(UnsafeBuffer page, int slot, int name) {
        for (int way = 0; way < NAMES; way++) {
            int found = page.getInt(slot + way * Integer.BYTES);
            if (found == name || found == 0) {
                return way;
            }
        }
        return NAMES;
    }
}
