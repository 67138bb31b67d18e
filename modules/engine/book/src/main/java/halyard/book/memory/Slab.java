package halyard.book.memory;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BufferUtil;

/**
 * Small records of 64-bit words, in pages of direct memory that are freed when the slab is collected. It grows a page at
 * a time, and neither it nor the collector ever copies a full page, so growth causes no pause.
 *
 * <p>A record is named by its number, which is never {@link #NONE}. That one reads as a record of zeros, and must not be
 * written. Access is unchecked: see {@link Memory}.
 */
public final class Slab {
    public static final int NONE = 0;

    private static final int PAGE_WORDS = PageReserve.PAGE_BYTES / Long.BYTES;
    private static final int PAGE_BITS = Integer.numberOfTrailingZeros(PAGE_WORDS);
    private static final int OFFSET_MASK = PAGE_WORDS - 1;
    private static final int MAX_PAGES = (1 << (Integer.SIZE - 1 - PAGE_BITS)) - 1;
    private static final int MAX_RECORD_WORDS = 56;
    /** Whole cache lines, so that records touch as few as they can. */
    private static final int FIRST_RECORD = MAX_RECORD_WORDS;

    private static final int FIRST_PAGE_WORDS = 256;
    private static final int FIRST_PAGE_COUNT = 64;
    private static final int FIRST_PAGE_GROWTH = 4;

    /** Stands in for the first page until there is a record. */
    private static final ByteBuffer ZEROS = PageReserve.take(FIRST_RECORD * Long.BYTES);

    /** The place of a record of zeros. */
    static final long ZERO_RECORD = BufferUtil.address(ZEROS);

    private static final ByteBuffer NO_ORIGINS = PageReserve.take(Long.BYTES);

    static {
        Memory.set(BufferUtil.address(NO_ORIGINS), 0, ZERO_RECORD);
    }

    private final Pages source;
    private final int[] freeBySize = new int[MAX_RECORD_WORDS + 1];
    private ByteBuffer[] pages = {};
    /** For each page, where record 0 would lie if the page reached back that far. An array would cost three checks a read. */
    private ByteBuffer origins = NO_ORIGINS;

    private long originsAt = BufferUtil.address(NO_ORIGINS);

    private int end = FIRST_RECORD;
    private int capacity;

    public Slab(Pages source) {
        this.source = source;
    }

    /** A record that was never used is all zero. A reused one holds what it held, but for its first word. */
    public int allocate(int words) {
        int record = freeBySize[words];
        if (record == NONE) {
            return extend(words);
        }
        freeBySize[words] = (int) get(record, 0);
        return record;
    }

    /** The same, but it makes {@code run} records at a time. So records of {@code run} words stay aligned among them. */
    public int allocateFromRun(int words, int run) {
        if (freeBySize[words] == NONE) {
            int first = extend(run * words);
            for (int i = run - 1; i >= 0; i--) {
                free(first + i * words, words);
            }
        }
        return allocate(words);
    }

    public void free(int record, int words) {
        set(record, 0, freeBySize[words]);
        freeBySize[words] = record;
    }

    /** Steps through a slab whose records are all one size, free ones included, from {@link #NONE} to it again. */
    public int after(int record, int words) {
        int next = record == NONE ? FIRST_RECORD : fit(record + words, words);
        return next < end ? next : NONE;
    }

    /** A record's place in memory. It is good until the next {@link #allocate}, which may move the first page. */
    public long at(int record) {
        return at(originsAt, record);
    }

    /** For a loop that keeps it in a register. It is good as long as a place is. */
    public long origins() {
        return originsAt;
    }

    public static long at(long origins, int record) {
        return Memory.get(origins, record >>> PAGE_BITS) + (long) record * Long.BYTES;
    }

    public long get(int record, int word) {
        return Memory.get(at(record), word);
    }

    public void set(int record, int word, long value) {
        Memory.set(at(record), word, value);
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
            // The second table of origins fills a page, so that it too comes from the reserve.
            pages = Arrays.copyOf(pages, page == 0 ? FIRST_PAGE_COUNT : Math.max(PAGE_WORDS, page * 2));
            origins = PageReserve.take(pages.length * Long.BYTES)
                    .put(origins.duplicate().clear());
            originsAt = BufferUtil.address(origins.clear());
        }
        int words = page > 0 ? PAGE_WORDS : Math.max(FIRST_PAGE_WORDS, capacity * FIRST_PAGE_GROWTH);
        ByteBuffer memory = page > 0 ? source.take() : PageReserve.take(words * Long.BYTES);
        if (pages[page] != null) {
            memory.put(pages[page].clear());
        }
        pages[page] = memory;
        Memory.set(originsAt, page, BufferUtil.address(memory) - (long) page * PAGE_WORDS * Long.BYTES);
        capacity = page * PAGE_WORDS + words;
    }

    private static int fit(int record, int words) {
        return (record & OFFSET_MASK) + words > PAGE_WORDS ? (record | OFFSET_MASK) + 1 : record;
    }
}
