package halyard.book.records;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.Memory;
import halyard.book.memory.Slab;
import halyard.orders.ClientId;
import halyard.orders.TradedValue;
import halyard.orders.Trail;

/**
 * One cache line more for an order that has a {@link Trail}, a long ID or both. Each method takes the place of the order. An order has room to
 * name only one further record, so if it has terms, their record names its annex.
 */
public final class Annexes {
    static final int WORDS = 8;

    /** The word that the {@link halyard.book.markets.TermsTable} leaves for that. */
    private static final int IN_TERMS = WORDS - 1;

    private static final int LATEST_ID = 0;
    private static final int LATEST_ID_END = 4;
    private static final int VALUE_LOW = 5;
    private static final int OWN_ID = 6;
    private static final int OWN_ID_END = 7;
    private static final int LAST_ID_WORD = ClientId.WORDS - 1;

    // An ID's last word has five bytes. The value's high word lies in the rest of the two.
    private static final int ID_END_BITS = 40;
    private static final int SPARE_BITS = Long.SIZE - ID_END_BITS;
    private static final long ID_END_MASK = (1L << ID_END_BITS) - 1;
    private static final long HAS_TRAIL = Long.MIN_VALUE;

    private final Slab records;

    /** It shares the slab with the {@link halyard.book.markets.TermsTable}. */
    public Annexes(Slab records) {
        this.records = records;
    }

    /** Returns false, and changes nothing, if the order has no trail. */
    boolean readTrail(long order, Trail out) {
        long at = records.at(of(order));
        long ownEnd = Memory.get(at, OWN_ID_END);
        if ((ownEnd & HAS_TRAIL) == 0) {
            return false;
        }
        long latestEnd = Memory.get(at, LATEST_ID_END);
        out.exists = true;
        out.value.setWords(
                (ownEnd & ~HAS_TRAIL) >>> ID_END_BITS << SPARE_BITS | latestEnd >>> ID_END_BITS,
                Memory.get(at, VALUE_LOW));
        ClientId id = out.latestId;
        for (int word = 0; word < LAST_ID_WORD; word++) {
            id.setWord(word, Memory.get(at, LATEST_ID + word));
        }
        id.setWord(LAST_ID_WORD, latestEnd & ID_END_MASK);
        return true;
    }

    void writeTrail(long order, ClientId latestId, TradedValue value) {
        long at = own(order);
        for (int word = 0; word < LAST_ID_WORD; word++) {
            Memory.set(at, LATEST_ID + word, latestId.word(word));
        }
        Memory.set(at, LATEST_ID_END, value.highWord() << ID_END_BITS | latestId.word(LAST_ID_WORD));
        Memory.set(at, VALUE_LOW, value.lowWord());
        long ownEnd = Memory.get(at, OWN_ID_END) & ID_END_MASK;
        Memory.set(at, OWN_ID_END, HAS_TRAIL | value.highWord() >>> SPARE_BITS << ID_END_BITS | ownEnd);
    }

    /** For a new order, which has no trail yet. */
    void writeIdEnd(long order, ClientId id) {
        long at = own(order);
        Memory.set(at, OWN_ID, id.word(LAST_ID_WORD - 1));
        Memory.set(at, OWN_ID_END, id.word(LAST_ID_WORD));
    }

    long fourthIdWord(long order) {
        return records.get(of(order), OWN_ID);
    }

    long fifthIdWord(long order) {
        return records.get(of(order), OWN_ID_END) & ID_END_MASK;
    }

    /** Makes a record for the terms of an order that has none. */
    public int addTerms(long order) {
        int terms = records.allocate(WORDS);
        records.set(terms, IN_TERMS, Order.extra(order));
        Order.setExtra(order, -terms);
        return terms;
    }

    long extraOf(long order) {
        return records.at(Math.abs(Order.extra(order)));
    }

    /** Frees the record of its terms too. */
    void free(long order) {
        int annex = of(order);
        if (annex != NONE) {
            records.free(annex, WORDS);
        }
        if (Order.hasTerms(order)) {
            records.free(Order.terms(order), WORDS);
        }
    }

    private int of(long order) {
        return Order.hasTerms(order) ? (int) records.get(Order.terms(order), IN_TERMS) : Order.extra(order);
    }

    private long own(long order) {
        int annex = of(order);
        if (annex != NONE) {
            return records.at(annex);
        }
        annex = records.allocate(WORDS);
        if (Order.hasTerms(order)) {
            records.set(Order.terms(order), IN_TERMS, annex);
        } else {
            Order.setExtra(order, annex);
        }
        return records.at(annex);
    }
}
