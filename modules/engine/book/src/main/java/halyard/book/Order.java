package halyard.book;

import halyard.orders.Side;

/** The fields of a resting order's record, by its place in memory. {@link OrderTable} has those of its name. */
final class Order {
    static final int WORDS = 14;
    /** The account, the instrument and the flags. */
    static final int OWNER = 2;

    static final int ID = 3;
    static final int SELL = 1;
    static final int POST_ONLY = 2;
    static final int LONG_ID = 4;
    static final int FLAG_BITS = 3;
    /** Above the instrument, because stored state hashes cover the place of the other bits. */
    static final int FOR_THE_DAY = 1 << 30;

    /** It lies within the {@link #scope}, so that no client ID finds a quote. */
    static final int QUOTE = 1 << 29;

    private static final int INSTRUMENT_MASK = (QUOTE >>> FLAG_BITS) - 1;
    private static final int LINKS = 0;
    private static final int INDEX = 1;
    private static final int PLACE = 6;
    private static final int OPEN = 7;
    private static final int FILLED = 8;
    private static final int ORDER_ID = 9;
    private static final int PRIORITY = 10;
    private static final int STAMP = 11;
    private static final int SIBLINGS = 12;
    private static final int EXTRAS = 13;

    private static final int PREVIOUS_HALF = 2 * LINKS;
    private static final int NEXT_HALF = 2 * LINKS + 1;
    private static final int CHAIN_HALF = 2 * INDEX;
    private static final int HASH_HALF = 2 * INDEX + 1;
    private static final int LEVEL_HALF = 2 * PLACE;
    private static final int SESSION_HALF = 2 * PLACE + 1;

    private static final int NEWER_HALF = 2 * SIBLINGS;
    private static final int OLDER_HALF = 2 * SIBLINGS + 1;
    private static final int TRAIL_HALF = 2 * EXTRAS;
    private static final int TERMS_HALF = 2 * EXTRAS + 1;
    private static final Side[] SIDES = Side.values();

    private Order() {}

    static int account(long at) {
        return (int) (Memory.get(at, OWNER) >>> Integer.SIZE);
    }

    static int instrument(long at) {
        return (int) scope(at) & INSTRUMENT_MASK;
    }

    /** The account and the instrument. */
    static long scope(long at) {
        return (Memory.get(at, OWNER) & ~FOR_THE_DAY) >>> FLAG_BITS;
    }

    static Side side(long at) {
        return SIDES[(int) Memory.get(at, OWNER) & SELL];
    }

    static boolean has(long at, int flag) {
        return (Memory.get(at, OWNER) & flag) != 0;
    }

    static int session(long at) {
        return Memory.getHalf(at, SESSION_HALF);
    }

    static long orderId(long at) {
        return Memory.get(at, ORDER_ID);
    }

    static void setOrigin(long at, int session, long orderId) {
        Memory.setHalf(at, SESSION_HALF, session);
        Memory.set(at, ORDER_ID, orderId);
    }

    static long openQuantity(long at) {
        return Memory.get(at, OPEN);
    }

    static long filledQuantity(long at) {
        return Memory.get(at, FILLED);
    }

    static void setQuantities(long at, long open, long filled) {
        Memory.set(at, OPEN, open);
        Memory.set(at, FILLED, filled);
    }

    static int level(long at) {
        return Memory.getHalf(at, LEVEL_HALF);
    }

    static long priority(long at) {
        return Memory.get(at, PRIORITY);
    }

    static void setPlace(long at, int level, long priority) {
        Memory.setHalf(at, LEVEL_HALF, level);
        Memory.set(at, PRIORITY, priority);
    }

    static int previous(long at) {
        return Memory.getHalf(at, PREVIOUS_HALF);
    }

    static int next(long at) {
        return Memory.getHalf(at, NEXT_HALF);
    }

    static void setPrevious(long at, int previous) {
        Memory.setHalf(at, PREVIOUS_HALF, previous);
    }

    static void setNext(long at, int next) {
        Memory.setHalf(at, NEXT_HALF, next);
    }

    /** The next order in the same bucket of the {@link OrderIndex}. */
    static int chain(long at) {
        return Memory.getHalf(at, CHAIN_HALF);
    }

    static int hash(long at) {
        return Memory.getHalf(at, HASH_HALF);
    }

    static void setChain(long at, int chain) {
        Memory.setHalf(at, CHAIN_HALF, chain);
    }

    static void setHash(long at, int hash) {
        Memory.setHalf(at, HASH_HALF, hash);
    }

    /** Its neighbours among its session's orders. See {@link SessionLists}. */
    static int newer(long at) {
        return Memory.getHalf(at, NEWER_HALF);
    }

    static int older(long at) {
        return Memory.getHalf(at, OLDER_HALF);
    }

    static void setNewer(long at, int newer) {
        Memory.setHalf(at, NEWER_HALF, newer);
    }

    static void setOlder(long at, int older) {
        Memory.setHalf(at, OLDER_HALF, older);
    }

    /** Its record among the {@link Trails}, if it has one. */
    static int trail(long at) {
        return Memory.getHalf(at, TRAIL_HALF);
    }

    static void setTrail(long at, int trail) {
        Memory.setHalf(at, TRAIL_HALF, trail);
    }

    /** Its record in the {@link TermsTable}, if it has one. */
    static int terms(long at) {
        return Memory.getHalf(at, TERMS_HALF);
    }

    static void setTerms(long at, int terms) {
        Memory.setHalf(at, TERMS_HALF, terms);
    }

    static void clearTrailAndTerms(long at) {
        Memory.set(at, EXTRAS, 0);
    }

    static void markAsQuote(long at) {
        Memory.set(at, OWNER, Memory.get(at, OWNER) | QUOTE);
    }

    /** See {@link OpenViews}. */
    static long stamp(long at) {
        return Memory.get(at, STAMP);
    }

    static void setStamp(long at, long stamp) {
        Memory.set(at, STAMP, stamp);
    }
}
