package halyard.book.records;

import halyard.book.memory.Slab;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.TradedValue;
import halyard.orders.Trail;

/** The {@link Trail} of each resting order that has one. Change it only once the views have been warned of that order. */
public final class Trails {
    private final Annexes annexes;
    private boolean kept;

    public Trails(Annexes annexes) {
        this.annexes = annexes;
    }

    /** Every replica must begin at the same place in the journal, or their events would differ. */
    public void keep() {
        kept = true;
    }

    public boolean areKept() {
        return kept;
    }

    public void read(long order, Trail out) {
        if (Order.extra(order) == Slab.NONE || !annexes.readTrail(order, out)) {
            out.clear(Order.filledQuantity(order));
        }
    }

    public void write(long order, ClientId latestId, TradedValue value) {
        annexes.writeTrail(order, latestId, value);
    }

    public void extend(long order, ClientId latestId, TradedValue value) {
        if (kept) {
            write(order, latestId, value);
        }
    }

    public void restore(long order, Control.RestoreTrail past) {
        var trail = new Trail();
        read(order, trail);
        if (!trail.value.isKnown() && Order.filledQuantity(order) == past.filledQuantity()) {
            trail.value.setWords(past.valueHigh(), past.valueLow());
        }
        write(order, trail.latestId.isEmpty() ? past.latestId() : trail.latestId, trail.value);
    }
}
