package halyard.book;

import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.Side;

/** The fields of every resting order, 96 bytes each. An order is named by its record's address. */
final class OrderTable {
    private static final int LINKS = 0;
    private static final int INDEX = 1;
    private static final int OWNER = 2;
    private static final int ID = 3;
    private static final int PLACE = 6;
    private static final int OPEN = 7;
    private static final int FILLED = 8;
    private static final int ORDER_ID = 9;
    private static final int PRIORITY = 10;
    private static final int STAMP = 11;
    private static final int WORDS = 12;

    private static final int PREVIOUS_HALF = 2 * LINKS;
    private static final int NEXT_HALF = 2 * LINKS + 1;
    private static final int CHAIN_HALF = 2 * INDEX;
    private static final int HASH_HALF = 2 * INDEX + 1;
    private static final int LEVEL_HALF = 2 * PLACE;
    private static final int SESSION_HALF = 2 * PLACE + 1;

    // The owner word holds the account, the instrument and these flags.
    private static final int SELL = 1;
    private static final int POST_ONLY = 2;
    private static final int LONG_ID = 4;
    private static final int FLAG_BITS = 3;

    // A UUID or 23 characters fit in the record. A longer ID's third word names a tail that holds the rest.
    private static final int INLINE_ID_WORDS = 3;
    private static final int LAST_INLINE = INLINE_ID_WORDS - 1;
    private static final int TAIL_WORDS = ClientId.WORDS - LAST_INLINE;

    private static final Side[] SIDES = Side.values();

    private final Slab records = new Slab();
    private final Slab idTails = new Slab();

    /** Makes an order with no place, quantities or index entry yet. */
    int create(OpenOrder terms) {
        int order = records.allocate(WORDS);
        ClientId id = terms.clientId;
        boolean longId = id.wordCount() > INLINE_ID_WORDS;
        int flags = terms.side.ordinal() | (terms.postOnly ? POST_ONLY : 0) | (longId ? LONG_ID : 0);
        records.set(order, OWNER, scope(terms.account, terms.instrument) << FLAG_BITS | flags);
        records.set(order, ID, id.word(0));
        records.set(order, ID + 1, id.word(1));
        records.set(order, ID + LAST_INLINE, longId ? createTail(id) : id.word(LAST_INLINE));
        records.setHalf(order, SESSION_HALF, terms.session);
        records.set(order, ORDER_ID, terms.orderId);
        return order;
    }

    void free(int order) {
        if (has(order, LONG_ID)) {
            idTails.free(tail(order), TAIL_WORDS);
        }
        setStamp(order, Long.MAX_VALUE); // Newer than every view, so that scans pass over it.
        records.free(order, WORDS);
    }

    /** See {@link Slab#after}. */
    int recordAfter(int order) {
        return records.after(order, WORDS);
    }

    boolean isNamed(int order, int account, int instrument, ClientId id) {
        return records.get(order, OWNER) >>> FLAG_BITS == scope(account, instrument)
                && records.get(order, ID) == id.word(0)
                && records.get(order, ID + 1) == id.word(1)
                && (has(order, LONG_ID)
                        ? tailEquals(tail(order), id)
                        : records.get(order, ID + LAST_INLINE) == id.word(LAST_INLINE));
    }

    void readId(int order, ClientId out) {
        out.clear();
        for (int i = 0; i < INLINE_ID_WORDS; i++) {
            out.setWord(i, records.get(order, ID + i));
        }
        if (has(order, LONG_ID)) {
            for (int i = 0; i < TAIL_WORDS; i++) {
                out.setWord(LAST_INLINE + i, idTails.get(tail(order), i));
            }
        }
    }

    /** A hash of all that a checkpoint keeps of the order, and of nothing that depends on where it is stored. */
    long digest(int order, long price) {
        long idEnd = has(order, LONG_ID) ? tailDigest(tail(order)) : records.get(order, ID + LAST_INLINE);
        // Independent products, which the processor works out side by side.
        return Hashing.hash(records.get(order, OWNER) * 0x9E3779B97F4A7C15L
                + records.get(order, ID) * 0xC2B2AE3D27D4EB4FL
                + records.get(order, ID + 1) * 0x165667B19E3779F9L
                + idEnd * 0x85EBCA77C2B2AE63L
                + session(order) * 0x27D4EB2F165667C5L
                + openQuantity(order) * 0xBF58476D1CE4E5B9L
                + filledQuantity(order) * 0x94D049BB133111EBL
                + orderId(order) * 0xFF51AFD7ED558CCDL
                + priority(order) * 0xC4CEB9FE1A85EC53L
                + price * 0xD6E8FEB86659FD93L);
    }

    int account(int order) {
        return (int) (records.get(order, OWNER) >>> Integer.SIZE);
    }

    int instrument(int order) {
        return (int) records.get(order, OWNER) >>> FLAG_BITS;
    }

    Side side(int order) {
        return SIDES[(int) records.get(order, OWNER) & SELL];
    }

    boolean isPostOnly(int order) {
        return has(order, POST_ONLY);
    }

    int session(int order) {
        return records.getHalf(order, SESSION_HALF);
    }

    long orderId(int order) {
        return records.get(order, ORDER_ID);
    }

    long openQuantity(int order) {
        return records.get(order, OPEN);
    }

    long filledQuantity(int order) {
        return records.get(order, FILLED);
    }

    void setQuantities(int order, long open, long filled) {
        records.set(order, OPEN, open);
        records.set(order, FILLED, filled);
    }

    int level(int order) {
        return records.getHalf(order, LEVEL_HALF);
    }

    long priority(int order) {
        return records.get(order, PRIORITY);
    }

    void setPlace(int order, int level, long priority) {
        records.setHalf(order, LEVEL_HALF, level);
        records.set(order, PRIORITY, priority);
    }

    int previous(int order) {
        return records.getHalf(order, PREVIOUS_HALF);
    }

    int next(int order) {
        return records.getHalf(order, NEXT_HALF);
    }

    void setPrevious(int order, int previous) {
        records.setHalf(order, PREVIOUS_HALF, previous);
    }

    void setNext(int order, int next) {
        records.setHalf(order, NEXT_HALF, next);
    }

    /** The next order in the same bucket of the {@link OrderIndex}. */
    int chain(int order) {
        return records.getHalf(order, CHAIN_HALF);
    }

    int hash(int order) {
        return records.getHalf(order, HASH_HALF);
    }

    void setChain(int order, int chain) {
        records.setHalf(order, CHAIN_HALF, chain);
    }

    void setHash(int order, int hash) {
        records.setHalf(order, HASH_HALF, hash);
    }

    /** See {@link OpenViews}. */
    long stamp(int order) {
        return records.get(order, STAMP);
    }

    void setStamp(int order, long stamp) {
        records.set(order, STAMP, stamp);
    }

    private boolean has(int order, int flag) {
        return (records.get(order, OWNER) & flag) != 0;
    }

    private static long scope(int account, int instrument) {
        return (long) account << (Integer.SIZE - FLAG_BITS) | instrument;
    }

    private int tail(int order) {
        return (int) records.get(order, ID + LAST_INLINE);
    }

    private int createTail(ClientId id) {
        int tail = idTails.allocate(TAIL_WORDS);
        for (int i = 0; i < TAIL_WORDS; i++) {
            idTails.set(tail, i, id.word(LAST_INLINE + i));
        }
        return tail;
    }

    private boolean tailEquals(int tail, ClientId id) {
        for (int i = 0; i < TAIL_WORDS; i++) {
            if (idTails.get(tail, i) != id.word(LAST_INLINE + i)) {
                return false;
            }
        }
        return true;
    }

    private long tailDigest(int tail) {
        long digest = 0;
        for (int i = 0; i < TAIL_WORDS; i++) {
            digest = Hashing.hash(digest ^ idTails.get(tail, i));
        }
        return digest;
    }
}
