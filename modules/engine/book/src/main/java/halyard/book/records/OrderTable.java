package halyard.book.records;

import static halyard.book.records.Order.FLAG_BITS;
import static halyard.book.records.Order.ID;
import static halyard.book.records.Order.LONG_ID;
import static halyard.book.records.Order.OWNER;

import halyard.book.memory.Hashing;
import halyard.book.memory.Memory;
import halyard.book.memory.Pages;
import halyard.book.memory.Slab;
import halyard.orders.ClientId;
import halyard.orders.Side;

/** The record of every resting order, and the name in it: account, instrument and client ID. */
public final class OrderTable {
    // A UUID or 23 characters fit in the record. The rest of a longer ID is in the order's annex.
    private static final int INLINE_ID_WORDS = 3;

    private final Slab records;
    private final Annexes annexes;

    public OrderTable(Pages pages, Annexes annexes) {
        records = new Slab(pages);
        this.annexes = annexes;
    }

    /** See {@link Slab#at}. */
    public long at(int order) {
        return records.at(order);
    }

    /** See {@link Slab#origins}. */
    public long origins() {
        return records.origins();
    }

    /** Makes an order that has a name and a side, and nothing else yet. */
    public int create(int account, int instrument, ClientId id, Side side, boolean postOnly, boolean forTheDay) {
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
        Memory.set(at, ID + 2, id.word(2));
        Order.setExtra(at, Slab.NONE);
        if (longId) {
            annexes.writeIdEnd(at, id);
        }
        return order;
    }

    public void free(int order, long at) {
        if (Order.extra(at) != Slab.NONE) {
            annexes.free(at);
        }
        Order.setStamp(at, Order.LAST_STAMP); // Newer than every view, so that scans pass over it.
        records.free(order, Order.WORDS);
    }

    public static boolean isFree(long at) {
        return Order.stamp(at) == Order.LAST_STAMP;
    }

    /** See {@link Slab#after}. */
    public int recordAfter(int order) {
        return records.after(order, Order.WORDS);
    }

    boolean isNamed(long at, int account, int instrument, ClientId id) {
        long difference = (Order.scope(at) ^ scope(account, instrument))
                | (Memory.get(at, ID) ^ id.word(0))
                | (Memory.get(at, ID + 1) ^ id.word(1))
                | (Memory.get(at, ID + 2) ^ id.word(2));
        return difference == 0
                && (!Order.has(at, LONG_ID)
                        || (annexes.fourthIdWord(at) == id.word(3) && annexes.fifthIdWord(at) == id.word(4)));
    }

    public void readId(long at, ClientId out) {
        out.clear();
        out.setWord(0, Memory.get(at, ID));
        out.setWord(1, Memory.get(at, ID + 1));
        out.setWord(2, Memory.get(at, ID + 2));
        if (Order.has(at, LONG_ID)) {
            out.setWord(3, annexes.fourthIdWord(at));
            out.setWord(4, annexes.fifthIdWord(at));
        }
    }

    /** The place of an order's annex or terms, or else of zeros. */
    public long extraOf(long at) {
        return annexes.extraOf(at);
    }

    /** A hash of all that a checkpoint keeps of the order, and of nothing that depends on where it is stored. */
    public long digest(long at, long price) {
        long idEnd = Order.has(at, LONG_ID) ? digestOfIdEnd(at) : Memory.get(at, ID + 2);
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

    /** See {@link Order#scope}. */
    public static long scope(int account, int instrument) {
        return (long) account << (Integer.SIZE - FLAG_BITS) | instrument;
    }

    /** The same for either side of a quote. */
    public static long scopeOfQuote(int account, int instrument) {
        return scope(account, instrument) | Order.QUOTE >>> FLAG_BITS;
    }

    private long digestOfIdEnd(long at) {
        long third = Hashing.hash(Memory.get(at, ID + 2));
        return Hashing.hash(Hashing.hash(third ^ annexes.fourthIdWord(at)) ^ annexes.fifthIdWord(at));
    }
}
