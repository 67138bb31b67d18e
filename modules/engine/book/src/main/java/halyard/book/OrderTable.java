package halyard.book;

import static halyard.book.Order.FLAG_BITS;
import static halyard.book.Order.ID;
import static halyard.book.Order.LONG_ID;
import static halyard.book.Order.OWNER;

import halyard.orders.ClientId;
import halyard.orders.Side;

/** The record of every resting order, and the name in it: account, instrument and client ID. */
final class OrderTable {
    // A UUID or 23 characters fit in the record. A longer ID's third word names a tail that holds the rest.
    private static final int INLINE_ID_WORDS = 3;
    private static final int LAST_INLINE = INLINE_ID_WORDS - 1;
    private static final int TAIL_WORDS = ClientId.WORDS - LAST_INLINE;

    private final Slab records;
    private final Slab idTails;

    OrderTable(Pages pages) {
        records = new Slab(pages);
        idTails = new Slab(pages);
    }

    /** See {@link Slab#at}. */
    long at(int order) {
        return records.at(order);
    }

    /** Makes an order that has a name and a side, and nothing else yet. */
    int create(int account, int instrument, ClientId id, Side side, boolean postOnly, boolean forTheDay) {
        int order = records.allocate(Order.WORDS);
        long at = at(order);
        boolean longId = id.wordCount() > INLINE_ID_WORDS;
        int flags = side.ordinal()
                | (postOnly ? Order.POST_ONLY : 0)
                | (longId ? LONG_ID : 0)
                | (forTheDay ? Order.FOR_THE_DAY : 0);
        Memory.set(at, OWNER, scope(account, instrument) << FLAG_BITS | flags);
        Memory.set(at, ID, id.word(0));
        Memory.set(at, ID + 1, id.word(1));
        Memory.set(at, ID + LAST_INLINE, longId ? createTail(id) : id.word(LAST_INLINE));
        return order;
    }

    void free(int order, long at) {
        if (Order.has(at, LONG_ID)) {
            idTails.free(tail(at), TAIL_WORDS);
        }
        Order.setStamp(at, Long.MAX_VALUE); // Newer than every view, so that scans pass over it.
        records.free(order, Order.WORDS);
    }

    static boolean isFree(long at) {
        return Order.stamp(at) == Long.MAX_VALUE;
    }

    /** See {@link Slab#after}. */
    int recordAfter(int order) {
        return records.after(order, Order.WORDS);
    }

    boolean isNamed(long at, int account, int instrument, ClientId id) {
        long difference = (Order.scope(at) ^ scope(account, instrument))
                | (Memory.get(at, ID) ^ id.word(0))
                | (Memory.get(at, ID + 1) ^ id.word(1));
        return difference == 0
                && (Order.has(at, LONG_ID)
                        ? tailEquals(tail(at), id)
                        : Memory.get(at, ID + LAST_INLINE) == id.word(LAST_INLINE));
    }

    void readId(long at, ClientId out) {
        out.clear();
        out.setWord(0, Memory.get(at, ID));
        out.setWord(1, Memory.get(at, ID + 1));
        out.setWord(LAST_INLINE, Memory.get(at, ID + LAST_INLINE));
        if (Order.has(at, LONG_ID)) {
            for (int i = 0; i < TAIL_WORDS; i++) {
                out.setWord(LAST_INLINE + i, idTails.get(tail(at), i));
            }
        }
    }

    /** A hash of all that a checkpoint keeps of the order, and of nothing that depends on where it is stored. */
    long digest(long at, long price) {
        long idEnd = Order.has(at, LONG_ID) ? tailDigest(tail(at)) : Memory.get(at, ID + LAST_INLINE);
        // Independent products, which the processor works out side by side.
        return Hashing.hash(Memory.get(at, OWNER) * 0x9E3779B97F4A7C15L
                + Memory.get(at, ID) * 0xC2B2AE3D27D4EB4FL
                + Memory.get(at, ID + 1) * 0x165667B19E3779F9L
                + idEnd * 0x85EBCA77C2B2AE63L
                + Order.session(at) * 0x27D4EB2F165667C5L
                + Order.openQuantity(at) * 0xBF58476D1CE4E5B9L
                + Order.filledQuantity(at) * 0x94D049BB133111EBL
                + Order.orderId(at) * 0xFF51AFD7ED558CCDL
                + Order.priority(at) * 0xC4CEB9FE1A85EC53L
                + price * 0xD6E8FEB86659FD93L);
    }

    private static long scope(int account, int instrument) {
        return (long) account << (Integer.SIZE - FLAG_BITS) | instrument;
    }

    private static int tail(long at) {
        return (int) Memory.get(at, ID + LAST_INLINE);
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
