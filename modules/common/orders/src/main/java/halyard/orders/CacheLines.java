package halyard.orders;

import org.agrona.UnsafeApi;

/**
 * Gathers places in direct memory, and loads them all in one tight loop. Java has no prefetch, and the processor looks only a few hundred
 * instructions past a load that misses. So a loop that does anything else overlaps few of its misses. See journal/cache-misses.md.
 */
public final class CacheLines {
    private final long[] places;
    private int count;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private int loaded;

    public CacheLines(int capacity) {
        places = new long[capacity];
    }

    /** Access is unchecked: four bytes there must stay readable until the next {@link #load}. */
    public void add(long place) {
        places[count++] = place;
    }

    public void load() {
        long[] all = places;
        int end = count;
        int bits = 0;
        for (int i = 0; i < end; i++) {
            bits |= UnsafeApi.getInt(all[i]);
        }
        loaded = bits;
        count = 0;
    }
}
