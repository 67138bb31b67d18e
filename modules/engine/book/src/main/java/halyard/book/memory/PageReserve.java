package halyard.book.memory;

import java.nio.ByteBuffer;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;

/**
 * Zeroed pages for all the books of a process. The first touch of new memory can take milliseconds, so a process that
 * must not pause lends a thread to do that ahead of time.
 */
public final class PageReserve {
    static final int PAGE_BYTES = 128 << 10;

    private static final BlockingQueue<ByteBuffer> READY = new ArrayBlockingQueue<>(128);

    private PageReserve() {}

    /** Never returns. */
    public static void keepFilled() throws InterruptedException {
        while (true) {
            READY.put(allocate(PAGE_BYTES));
        }
    }

    public static ByteBuffer take(int bytes) {
        ByteBuffer ready = bytes == PAGE_BYTES ? READY.poll() : null;
        return ready != null ? ready : allocate(bytes);
    }

    private static ByteBuffer allocate(int bytes) {
        return BufferUtil.allocateDirectAligned(bytes, BitUtil.CACHE_LINE_LENGTH);
    }
}
