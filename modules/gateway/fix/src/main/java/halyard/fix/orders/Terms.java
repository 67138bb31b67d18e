package halyard.fix.orders;

import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/**
 * What a replace says of its order besides the prices and the quantity. It can't change these. Day is let through for a
 * GTC order, since that is what a Day order from 0.1.0 is.
 */
record Terms(@Nullable Side side, TimeInForce timeInForce, boolean statesLife, OrderTerms stated, Echo echo) {
    static Refusals.Invalid problem() {
        return new Refusals.Invalid(
                Refusals.UNSUPPORTED_TERMS, "a replace can change only Price and OrderQty, and StopPx");
    }

    boolean fit(Side orderSide, TimeInForce had, OrderTerms terms) {
        return (side == null || side == orderSide)
                && (!timeInForce.isPostOnly() || had.isPostOnly())
                && (!statesLife || fitsLife(had, terms))
                && (stated.peak == OrderTerms.NO_PEAK || stated.peak == terms.peak)
                && (stated.selfTrade == SelfTradeMode.CANCEL_INCOMING || stated.selfTrade == terms.selfTrade);
    }

    private boolean fitsLife(TimeInForce had, OrderTerms terms) {
        return (timeInForce.isForTheDay() || !had.isForTheDay())
                && stated.expiresMicros == terms.expiresMicros
                && stated.auctionOnly == terms.auctionOnly;
    }
}
