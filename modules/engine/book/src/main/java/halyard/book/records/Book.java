package halyard.book.records;

import halyard.book.memory.Memory;
import halyard.orders.Side;

/**
 * The record of one instrument, by its place in memory. One cache line holds its counters and the heads of both its
 * ladders, and each ladder has two more for its shortcuts. The sixth has its prices. A ladder is named by the place of its head.
 */
public final class Book {
    /** An odd number of cache lines, or the books would crowd into a few of the cache's sets. */
    public static final int WORDS = 56;

    private static final int LADDER_SHIFT = 5;
    private static final long SELL_BIT = 1 << LADDER_SHIFT;
    private static final int LINE_BYTES = 64;

    // Each ladder's head leaves its fourth word free.
    private static final int SEQUENCE = 3;
    private static final int ORDER_COUNT = 7;

    private static final int LAST_PRICE = 40;
    private static final int STATIC_REFERENCE = 41;

    private Book() {}

    public static long ladder(long book, Side side) {
        return book + (side.ordinal() << LADDER_SHIFT);
    }

    /** The one on the side of the order at a place. */
    public static long ladderOf(long book, long order) {
        return book + ((Memory.get(order, Order.OWNER) & Order.SELL) << LADDER_SHIFT);
    }

    public static long opposite(long ladder) {
        return ladder ^ SELL_BIT;
    }

    /** The bids of the book that has this ladder. */
    public static long bidsBeside(long ladder) {
        return ladder & ~SELL_BIT;
    }

    /** All ones for the bids, and zero for the offers. */
    static long bidMask(long ladder) {
        return ((ladder & SELL_BIT) >>> LADDER_SHIFT) - 1;
    }

    static long shortcuts(long ladder) {
        return ladder + LINE_BYTES + 3 * (ladder & SELL_BIT);
    }

    public static long sequence(long book) {
        return Memory.get(book, SEQUENCE);
    }

    public static void setSequence(long book, long sequence) {
        Memory.set(book, SEQUENCE, sequence);
    }

    public static int orderCount(long book) {
        return (int) Memory.get(book, ORDER_COUNT);
    }

    public static void countOrders(long book, int change) {
        Memory.set(book, ORDER_COUNT, Memory.get(book, ORDER_COUNT) + change);
    }

    public static long pricesAt(long book) {
        return book + LAST_PRICE * Long.BYTES;
    }

    /** 0 if there is none. */
    public static long lastPrice(long book) {
        return Memory.get(book, LAST_PRICE);
    }

    public static void setLastPrice(long book, long price) {
        Memory.set(book, LAST_PRICE, price);
    }

    /** 0 if there is none. */
    public static long staticReference(long book) {
        return Memory.get(book, STATIC_REFERENCE);
    }

    public static void setStaticReference(long book, long price) {
        Memory.set(book, STATIC_REFERENCE, price);
    }
}
