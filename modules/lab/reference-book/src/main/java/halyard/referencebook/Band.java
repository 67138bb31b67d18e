package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.Side;
import java.math.BigInteger;

/** The prices at which trades may happen, both ends included. */
public record Band(long lowest, long highest) {
    public static final Band ANY = new Band(1, Action.MAX_PRICE);

    /** The band in which an order on this side can trade up to a price and no further. */
    public static Band endingAt(Side side, long price) {
        return side == Side.BUY ? new Band(ANY.lowest, price) : new Band(price, ANY.highest);
    }

    /** The prices for which {@code |price - reference| x 10,000 <= reference x basisPoints} (V2). */
    static Band around(long reference, long basisPoints) {
        long reach = BigInteger.valueOf(reference)
                .multiply(BigInteger.valueOf(basisPoints))
                .divide(BigInteger.valueOf(10_000))
                .min(BigInteger.valueOf(Action.MAX_PRICE))
                .longValueExact();
        return new Band(reference - reach, reference + reach);
    }

    /** The prices in both, which may be none. */
    Band and(Band other) {
        return new Band(Math.max(lowest, other.lowest), Math.min(highest, other.highest));
    }

    boolean holds(long price) {
        return price >= lowest && price <= highest;
    }

    /** Whether an order on this side would meet the price before any in the band. */
    boolean beginsAfter(long price, Side side) {
        return side == Side.BUY ? price < lowest : price > highest;
    }
}
