package halyard.orders;

import java.util.Arrays;

/**
 * A long for every int, 0 until it is set. Keys that are near each other, as a firm's sessions are, share cache lines. So 10,000 sessions
 * take about 100 KB of the cache, where a hash table takes a line or more for each. Keys that are 0 again give their room to others.
 */
public final class SparseLongs {
    private static final int PAGE_KEYS = 16;

    /** A page begins with its name, which is never 0. */
    private static final int PAGE = 1 + PAGE_KEYS;

    /** So many that a search seldom takes a second step, which the processor could not predict. */
    private static final int PLACES_A_PAGE = 4;

    private int placeBits = 6;
    private long[] table = new long[PAGE << placeBits];
    private int pages;

    public long get(int key) {
        long[] words = table;
        int home = homeOf(key);
        return words[(words[home] == nameOf(key) ? home : search(key)) + within(key)];
    }

    public void set(int key, long value) {
        setAt(slotOf(key), value);
    }

    /** Where a key's value lies, until another key is set. That of the key after an even one lies next. */
    public int slotOf(int key) {
        int home = homeOf(key);
        return (table[home] == nameOf(key) ? home : findOrAdd(key)) + within(key);
    }

    public void setAt(int slot, long value) {
        table[slot] = value;
    }

    private int homeOf(int key) {
        return (int) ((nameOf(key) * 0x9E3779B97F4A7C15L) >>> -placeBits) * PAGE;
    }

    private static long nameOf(int key) {
        return (key >>> Integer.numberOfTrailingZeros(PAGE_KEYS)) + 1L;
    }

    private static int within(int key) {
        return 1 + (key & (PAGE_KEYS - 1));
    }

    /** The key's page, or else an empty one. */
    private int search(int key) {
        int page = homeOf(key);
        while (table[page] != 0 && table[page] != nameOf(key)) {
            page = (page + PAGE) % table.length;
        }
        return page;
    }

    private int findOrAdd(int key) {
        int page = search(key);
        if (table[page] == 0 && ++pages * PLACES_A_PAGE > (1 << placeBits)) {
            makeRoom();
            page = search(key);
        }
        table[page] = nameOf(key);
        return page;
    }

    private static boolean isInUse(long[] words, int page) {
        return words[page] != 0 && Arrays.stream(words, page + 1, page + PAGE).anyMatch(value -> value != 0);
    }

    private void makeRoom() {
        long[] old = table;
        pages = 1; // The one that is being added.
        for (int page = 0; page < old.length; page += PAGE) {
            pages += isInUse(old, page) ? 1 : 0;
        }
        placeBits += 2 * pages * PLACES_A_PAGE > (1 << placeBits) ? 1 : 0;
        table = new long[PAGE << placeBits];
        for (int page = 0; page < old.length; page += PAGE) {
            if (isInUse(old, page)) {
                System.arraycopy(old, page, table, search((int) ((old[page] - 1) * PAGE_KEYS)), PAGE);
            }
        }
    }
}
