package halyard.book.memory;

import java.nio.ByteBuffer;
import java.util.function.IntFunction;

/**
 * Where the pages of {@link halyard.book.Books} come from. Books that were filled under a larger budget must still load and replay,
 * so what they need beyond this one comes from elsewhere.
 *
 * @param orders how many of the costliest orders the books may hold in direct memory
 * @param overflow gives so many zeroed bytes outside the heap and the budget, on the thread that is using the books
 */
public record BookMemory(long orders, IntFunction<ByteBuffer> overflow) {
    public static final BookMemory UNBOUNDED = new BookMemory(Integer.MAX_VALUE, PageReserve::take);
}
