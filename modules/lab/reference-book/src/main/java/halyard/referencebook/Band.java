package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.Side;

/** The prices at which trades may happen, both ends included. */
public record Band(long lowest, long highest) {
    public static final Band ANY = new Band(1, Action.MAX_PRICE);

    /** The band in which an order on this side can trade up to a price and no further. */
    public static Band endingAt(Side side, long price) {
        return side == Side.BUY ? new Band(ANY.lowest, price) : new Band(price, ANY.highest);
    }

    boolean holds(long price) {
        return price >= lowest && price <= highest;
    }

    /** The limit that a market order on this side gets. */
    long endFor(Side side) {
        return side == Side.BUY ? highest : lowest;
    }
}
