package halyard.fix.orders;

import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * What a replace says of its order besides the price and the quantity. It can't change these. Day is let through for a
 * GTC order, since that is what a Day order from 0.1.0 is.
 */
record Terms(@Nullable Side side, boolean postOnly, boolean outlastsTheDay, Echo echo) {
    static Refusals.Invalid problem() {
        return new Refusals.Invalid(Refusals.UNSUPPORTED_TERMS, "a replace can change only Price and OrderQty");
    }

    boolean fit(Side orderSide, TimeInForce had) {
        return fit(orderSide, had.isPostOnly(), had.isForTheDay());
    }

    boolean fit(Side orderSide, boolean isPostOnly, boolean isForTheDay) {
        return (side == null || side == orderSide) && (!postOnly || isPostOnly) && !(outlastsTheDay && isForTheDay);
    }
}
