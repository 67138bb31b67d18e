package halyard.book.memory;

import static halyard.book.memory.PageReserve.PAGE_BYTES;

import java.nio.ByteBuffer;

/** Hands the slabs of one set of books their pages after the first, as its {@link BookMemory} allows. */
public final class Pages {
    public static final int MOST_BYTES_AN_ORDER = 256;

    /** A process may have only some 65,000 mappings. */
    private static final int OVERFLOW_BYTES = 32 * PAGE_BYTES;

    private final BookMemory memory;
    private long directBytesLeft;
    private ByteBuffer overflow = ByteBuffer.allocate(0);
    private int overflowUsed;

    public Pages(BookMemory memory) {
        this.memory = memory;
        directBytesLeft = memory.orders() * MOST_BYTES_AN_ORDER;
    }

    ByteBuffer take() {
        if (directBytesLeft >= PAGE_BYTES) {
            directBytesLeft -= PAGE_BYTES;
            return PageReserve.take(PAGE_BYTES);
        }
        if (overflowUsed == overflow.capacity()) {
            overflow = memory.overflow().apply(OVERFLOW_BYTES);
            overflowUsed = 0;
        }
        overflowUsed += PAGE_BYTES;
        return overflow.slice(overflowUsed - PAGE_BYTES, PAGE_BYTES);
    }
}
