package halyard.book;

import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.TradedValue;
import halyard.orders.Trail;

/** The {@link Trail} of each resting order that has one. Change it only once the views have been warned of that order. */
final class Trails {
    private static final int VALUE_HIGH = 0;
    private static final int VALUE_LOW = 1;
    private static final int ID = 2;
    private static final int WORDS = ID + ClientId.WORDS;

    private final Slab records;
    private boolean kept;

    Trails(Pages pages) {
        records = new Slab(pages);
    }

    /** Every replica must begin at the same place in the journal, or their events would differ. */
    void keep() {
        kept = true;
    }

    boolean areKept() {
        return kept;
    }

    void read(long order, Trail out) {
        int record = Order.trail(order);
        if (record == Slab.NONE) {
            out.clear(Order.filledQuantity(order));
            return;
        }
        long at = records.at(record);
        out.exists = true;
        out.value.setWords(Memory.get(at, VALUE_HIGH), Memory.get(at, VALUE_LOW));
        for (int word = 0; word < ClientId.WORDS; word++) {
            out.latestId.setWord(word, Memory.get(at, ID + word));
        }
    }

    void write(long order, ClientId latestId, TradedValue value) {
        if (Order.trail(order) == Slab.NONE) {
            Order.setTrail(order, records.allocate(WORDS));
        }
        long at = records.at(Order.trail(order));
        Memory.set(at, VALUE_HIGH, value.highWord());
        Memory.set(at, VALUE_LOW, value.lowWord());
        for (int word = 0; word < ClientId.WORDS; word++) {
            Memory.set(at, ID + word, latestId.word(word));
        }
    }

    void extend(long order, ClientId latestId, TradedValue value) {
        if (kept) {
            write(order, latestId, value);
        }
    }

    void restore(long order, Control.RestoreTrail past) {
        var trail = new Trail();
        read(order, trail);
        if (!trail.value.isKnown() && Order.filledQuantity(order) == past.filledQuantity()) {
            trail.value.setWords(past.valueHigh(), past.valueLow());
        }
        write(order, trail.latestId.isEmpty() ? past.latestId() : trail.latestId, trail.value);
    }

    void free(long order) {
        if (Order.trail(order) != Slab.NONE) {
            records.free(Order.trail(order), WORDS);
        }
    }
}
