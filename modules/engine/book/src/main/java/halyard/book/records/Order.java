package halyard.book.records;

import halyard.book.memory.Memory;
import halyard.orders.CacheLines;
import halyard.orders.Side;

/**
 * The fields of a resting order's record, by its place in memory. {@link OrderTable} has those of its name. A record always lies in
 * two cache lines, and all that its neighbours touch lies in the first.
 */
public final class Order {
    public static final int WORDS = 12;
    /** The account, the instrument and the flags. */
    static final int OWNER = 3;

    static final int ID = 4;
    static final int SELL = 1;
    public static final int POST_ONLY = 2;
    static final int LONG_ID = 4;
    static final int FLAG_BITS = 3;
    /** Above the instrument, because stored state hashes cover the place of the other bits. */
    public static final int FOR_THE_DAY = 1 << 30;

    /** It lies within the {@link #scope}, so that no client ID finds a quote. */
    public static final int QUOTE = 1 << 29;

    /** See {@link halyard.orders.OpenOrder#isUntied}. */
    public static final int UNTIED = 1 << 28;

    private static final int INSTRUMENT_MASK = (UNTIED >>> FLAG_BITS) - 1;
    /** {@link halyard.orders.Action#MAX_QUANTITY} needs no more. Half of the stamp lies above each quantity. */
    private static final int QUANTITY_BITS = 40;

    private static final int HALF_STAMP_BITS = Long.SIZE - QUANTITY_BITS;
    private static final long QUANTITY_MASK = (1L << QUANTITY_BITS) - 1;
    static final long LAST_STAMP = (1L << (2 * HALF_STAMP_BITS)) - 1;

    private static final int PREVIOUS_HALF = 0;
    private static final int NEXT_HALF = 1;
    private static final int NEWER_HALF = 2;
    private static final int OLDER_HALF = 3;
    private static final int CHAIN_HALF = 4;
    private static final int LEVEL_HALF = 5;
    private static final int SESSION_HALF = 14;
    private static final int EXTRA_HALF = 15;
    private static final int OPEN = 8;
    private static final int FILLED = 9;
    private static final int ORDER_ID = 10;
    private static final int PRIORITY = 11;
    private static final Side[] SIDES = Side.values();

    private Order() {}

    public static int account(long at) {
        return (int) (Memory.get(at, OWNER) >>> Integer.SIZE);
    }

    public static int instrument(long at) {
        return (int) scope(at) & INSTRUMENT_MASK;
    }

    /** The account and the instrument. */
    public static long scope(long at) {
        return (Memory.get(at, OWNER) & ~(FOR_THE_DAY | UNTIED)) >>> FLAG_BITS;
    }

    public static Side side(long at) {
        return SIDES[(int) Memory.get(at, OWNER) & SELL];
    }

    public static boolean has(long at, int flag) {
        return (Memory.get(at, OWNER) & flag) != 0;
    }

    public static int session(long at) {
        return Memory.getHalf(at, SESSION_HALF);
    }

    public static long orderId(long at) {
        return Memory.get(at, ORDER_ID);
    }

    public static void setOrigin(long at, int session, long orderId) {
        Memory.setHalf(at, SESSION_HALF, session);
        Memory.set(at, ORDER_ID, orderId);
    }

    public static long openQuantity(long at) {
        return Memory.get(at, OPEN) & QUANTITY_MASK;
    }

    public static long filledQuantity(long at) {
        return Memory.get(at, FILLED) & QUANTITY_MASK;
    }

    public static void setQuantities(long at, long open, long filled) {
        Memory.set(at, OPEN, (Memory.get(at, OPEN) & ~QUANTITY_MASK) | open);
        Memory.set(at, FILLED, (Memory.get(at, FILLED) & ~QUANTITY_MASK) | filled);
    }

    public static int level(long at) {
        return Memory.getHalf(at, LEVEL_HALF);
    }

    public static long priority(long at) {
        return Memory.get(at, PRIORITY);
    }

    public static void setPlace(long at, int level, long priority) {
        Memory.setHalf(at, LEVEL_HALF, level);
        Memory.set(at, PRIORITY, priority);
    }

    public static int previous(long at) {
        return Memory.getHalf(at, PREVIOUS_HALF);
    }

    public static int next(long at) {
        return Memory.getHalf(at, NEXT_HALF);
    }

    public static void setPrevious(long at, int previous) {
        Memory.setHalf(at, PREVIOUS_HALF, previous);
    }

    public static void setNext(long at, int next) {
        Memory.setHalf(at, NEXT_HALF, next);
    }

    /** The next order in the same bucket of the {@link OrderIndex}. */
    public static int chain(long at) {
        return Memory.getHalf(at, CHAIN_HALF);
    }

    /** Where that number lies, as a bucket's does. */
    public static long chainLink(long at) {
        return at + (long) CHAIN_HALF * Integer.BYTES;
    }

    static void setChain(long at, int chain) {
        Memory.setHalf(at, CHAIN_HALF, chain);
    }

    /** Its neighbours among its session's orders. See {@link SessionLists}. */
    public static int newer(long at) {
        return Memory.getHalf(at, NEWER_HALF);
    }

    public static int older(long at) {
        return Memory.getHalf(at, OLDER_HALF);
    }

    static void setNewer(long at, int newer) {
        Memory.setHalf(at, NEWER_HALF, newer);
    }

    static void setOlder(long at, int older) {
        Memory.setHalf(at, OLDER_HALF, older);
    }

    /** Its record among the {@link Annexes}, or minus that in the {@link halyard.book.markets.TermsTable}, or none. */
    public static int extra(long at) {
        return Memory.getHalf(at, EXTRA_HALF);
    }

    static void setExtra(long at, int extra) {
        Memory.setHalf(at, EXTRA_HALF, extra);
    }

    public static boolean hasTerms(long at) {
        return extra(at) < 0;
    }

    /** It must have some. */
    public static int terms(long at) {
        return -extra(at);
    }

    public static void markAsQuote(long at) {
        Memory.set(at, OWNER, Memory.get(at, OWNER) | QUOTE);
    }

    public static void setUntied(long at, boolean isUntied) {
        Memory.set(at, OWNER, (Memory.get(at, OWNER) & ~UNTIED) | (isUntied ? UNTIED : 0));
    }

    public static void listLines(long at, CacheLines lines) {
        lines.add(at);
        lines.add(at + PRIORITY * Long.BYTES);
    }

    /** See {@link halyard.book.resting.OpenViews}. */
    public static long stamp(long at) {
        return Memory.get(at, OPEN) >>> QUANTITY_BITS | Memory.get(at, FILLED) >>> QUANTITY_BITS << HALF_STAMP_BITS;
    }

    public static void setStamp(long at, long stamp) {
        Memory.set(at, OPEN, stamp << QUANTITY_BITS | openQuantity(at));
        Memory.set(at, FILLED, stamp >>> HALF_STAMP_BITS << QUANTITY_BITS | filledQuantity(at));
    }
}
