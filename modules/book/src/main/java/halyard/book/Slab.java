package halyard.book;

import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * Small records of 64-bit words, in pages of direct memory that are freed when the slab is collected. It grows a page at
 * a time, and neither it nor the collector ever copies a full page, so growth causes no pause.
 *
 * <p>A record is named by its address, which is never {@link #NONE}. Access is unchecked: use only addresses from
 * {@link #allocate}, and only words within the record.
 */
@SuppressWarnings("ReachabilityFenceUsage") // A raw access throws nothing, so its fence needs no finally.
final class Slab {
    static final int NONE = 0;

    private static final int PAGE_WORDS = PageReserve.PAGE_BYTES / Long.BYTES;
    private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_WORDS);
    private static final int OFFSET_MASK = PAGE_WORDS - 1;
    private static final int MAX_PAGES = (1 << (Integer.SIZE - 1 - PAGE_BITS)) - 1;
    private static final int MAX_RECORD_WORDS = 12;
    /** Half a cache line, so that records of four or twelve words touch as few lines as they can. */
    private static final int FIRST_RECORD = 4;

    private static final int FIRST_PAGE_WORDS = 256;
    private static final int FIRST_PAGE_GROWTH = 4;

    private final int[] freeBySize = new int[MAX_RECORD_WORDS + 1];
    private ByteBuffer[] pages = new ByteBuffer[1];
    /** For each page, where address 0 would lie in memory if the page reached back that far. */
    private long[] origins = new long[1];

    private int end = FIRST_RECORD;
    private int capacity;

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
        int next = record == NONE ? FIRST_RECORD : fit(record + words, words);
        return next < end ? next : NONE;
    }

    long get(int record, int word) {
        long value = UnsafeApi.getLong(locate(record) + (long) word * Long.BYTES);
        Reference.reachabilityFence(this);
        return value;
    }

    void set(int record, int word, long value) {
        UnsafeApi.putLong(locate(record) + (long) word * Long.BYTES, value);
        Reference.reachabilityFence(this);
    }

    /** Halves {@code 2 * w} and {@code 2 * w + 1} share word {@code w}. */
    int getHalf(int record, int half) {
        int value = UnsafeApi.getInt(locate(record) + (long) half * Integer.BYTES);
        Reference.reachabilityFence(this);
        return value;
    }

    void setHalf(int record, int half, int value) {
        UnsafeApi.putInt(locate(record) + (long) half * Integer.BYTES, value);
        Reference.reachabilityFence(this);
    }

    private long locate(int record) {
        return origins[record >>> PAGE_BITS] + (long) record * Long.BYTES;
    }

    private int extend(int words) {
        int record = fit(end, words);
        if (record + words > capacity) {
            grow();
        }
        end = record + words;
        return record;
    }

    /** Only the first page starts small, and is replaced until it is full size. */
    private void grow() {
        int page = capacity >>> PAGE_BITS;
        if (page == MAX_PAGES) {
            throw new OutOfMemoryError("a table of the books has reached 16 GiB");
        }
        if (page == pages.length) {
            pages = Arrays.copyOf(pages, page * 2);
            origins = Arrays.copyOf(origins, page * 2);
        }
        int words = page > 0 ? PAGE_WORDS : Math.max(FIRST_PAGE_WORDS, capacity * FIRST_PAGE_GROWTH);
        ByteBuffer memory = PageReserve.take(words * Long.BYTES);
        if (pages[page] != null) {
            memory.put(pages[page].clear());
        }
        pages[page] = memory;
        origins[page] = BufferUtil.address(memory) - (long) page * PAGE_WORDS * Long.BYTES;
        capacity = page * PAGE_WORDS + words;
    }

    private static int fit(int address, int words) {
        return (address & OFFSET_MASK) + words > PAGE_WORDS ? (address | OFFSET_MASK) + 1 : address;
    }
}
