package halyard.book;

import java.util.Arrays;

/**
 * Small records of 64-bit words in pages. It grows a page at a time and never moves a full page, so growth causes no
 * pause. A record is named by its address, which is never {@link #NONE}.
 */
final class Slab {
    static final int NONE = 0;

    private static final int PAGE_BITS = 14;
    private static final int PAGE_WORDS = 1 << PAGE_BITS;
    private static final int OFFSET_MASK = PAGE_WORDS - 1;
    private static final int MAX_PAGES = (1 << (Integer.SIZE - 1 - PAGE_BITS)) - 1;
    private static final int MAX_RECORD_WORDS = 15;
    private static final int FIRST_PAGE_WORDS = 32;

    private final int[] freeBySize = new int[MAX_RECORD_WORDS + 1];
    private long[][] pages = {new long[FIRST_PAGE_WORDS]};
    private int end = 1;

    /** A record that was never used is all zero. A reused one holds what it held, but for its first word. */
    int allocate(int words) {
        int record = freeBySize[words];
        if (record == NONE) {
            return extend(words);
        }
        freeBySize[words] = (int) get(record, 0);
        return record;
    }

    void free(int record, int words) {
        set(record, 0, freeBySize[words]);
        freeBySize[words] = record;
    }

    /** Steps through a slab whose records are all one size, free ones included, from {@link #NONE} to it again. */
    int after(int record, int words) {
        int next = record == NONE ? 1 : fit(record + words, words);
        return next < end ? next : NONE;
    }

    long get(int record, int word) {
        return pages[record >>> PAGE_BITS][(record & OFFSET_MASK) + word];
    }

    void set(int record, int word, long value) {
        pages[record >>> PAGE_BITS][(record & OFFSET_MASK) + word] = value;
    }

    /** Halves {@code 2 * w} and {@code 2 * w + 1} are the low and high bits of word {@code w}. */
    int getHalf(int record, int half) {
        return (int) (get(record, half >>> 1) >>> (half << 5));
    }

    void setHalf(int record, int half, int value) {
        long others = get(record, half >>> 1) & ~(0xFFFF_FFFFL << (half << 5));
        set(record, half >>> 1, others | Integer.toUnsignedLong(value) << (half << 5));
    }

    void setHalves(int record, int word, int low, int high) {
        set(record, word, (long) high << Integer.SIZE | Integer.toUnsignedLong(low));
    }

    private int extend(int words) {
        int record = fit(end, words);
        int page = record >>> PAGE_BITS;
        if (page == MAX_PAGES) {
            throw new OutOfMemoryError("a table of the books has reached 16 GiB");
        }
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, page * 2);
        }
        if (pages[page] == null) {
            pages[page] = new long[PAGE_WORDS];
        } else if ((record & OFFSET_MASK) + words > pages[page].length) {
            pages[page] = Arrays.copyOf(pages[page], pages[page].length * 2); // Only the first page starts small.
        }
        end = record + words;
        return record;
    }

    private static int fit(int address, int words) {
        return (address & OFFSET_MASK) + words > PAGE_WORDS ? (address | OFFSET_MASK) + 1 : address;
    }
}
