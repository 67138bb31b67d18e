package halyard.fix.orders;

import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/** What a replace says of its order besides the prices and the quantity. It may leave these out, but can't change them. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record Terms(
        @Nullable Side side,
        TimeInForce timeInForce,
        boolean statesLife,
        boolean statesSelfTrade,
        OrderTerms stated,
        byte[] frame) {
    static Invalid problem() {
        return new Invalid(Invalid.UNSUPPORTED_TERMS, "a replace can change only Price and OrderQty, and StopPx");
    }

    boolean fit(Side orderSide, TimeInForce had, OrderTerms terms) {
        return (side == null || side == orderSide)
                && (!timeInForce.isPostOnly() || had.isPostOnly())
                && (!statesLife || fitsLife(had, terms))
                && (stated.peak == OrderTerms.NO_PEAK || stated.peak == terms.peak)
                && (!statesSelfTrade || stated.selfTrade == terms.selfTrade)
                && !dropTheStopOf(terms);
    }

    /** OrdType 2 asks for an order that works at once. */
    boolean dropTheStopOf(OrderTerms terms) {
        return terms.hasStop() && !stated.hasStop();
    }

    private boolean fitsLife(TimeInForce had, OrderTerms terms) {
        long reportedExpiry = terms.expiresMicros / 1000 * 1000; // FIX 4.4 has only milliseconds.
        return timeInForce.isForTheDay() == had.isForTheDay()
                && (stated.expiresMicros == terms.expiresMicros || stated.expiresMicros == reportedExpiry)
                && stated.auctionOnly == terms.auctionOnly;
    }
}
