package halyard.referencebook;

import static halyard.orders.OrderTerms.NEVER;
import static halyard.orders.OrderTerms.NO_PEAK;
import static halyard.orders.OrderTerms.NO_STOP;

import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;

/**
 * The {@link OrderTerms} that stay with an order.
 *
 * @param stopPrice gone once the stop is triggered
 */
public record Instructions(
        long stopPrice,
        long peak,
        long expiresMicros,
        SelfTradeMode selfTrade,
        boolean auctionOnly,
        boolean forTheDay,
        boolean quote) {
    static final Instructions PLAIN = withoutTerms(false, false);
    static final Instructions DAY = withoutTerms(true, false);
    static final Instructions QUOTE = withoutTerms(true, true);

    static Instructions of(TimeInForce timeInForce, OrderTerms terms) {
        boolean forTheDay = timeInForce.isForTheDay();
        if (terms.isPlain()) {
            return forTheDay ? DAY : PLAIN;
        }
        return new Instructions(
                terms.stopPrice,
                terms.peak,
                terms.expiresMicros,
                terms.selfTrade,
                terms.auctionOnly,
                forTheDay,
                terms.quote);
    }

    private static Instructions withoutTerms(boolean forTheDay, boolean quote) {
        return new Instructions(NO_STOP, NO_PEAK, NEVER, SelfTradeMode.CANCEL_INCOMING, false, forTheDay, quote);
    }

    public boolean hasStop() {
        return stopPrice != NO_STOP;
    }

    /** A replace changes only the stop price, and only if it names one. */
    Instructions replacedBy(Instructions asked) {
        return asked.hasStop() ? withStop(asked.stopPrice) : this;
    }

    Instructions triggered() {
        return withStop(NO_STOP);
    }

    private Instructions withStop(long price) {
        return new Instructions(price, peak, expiresMicros, selfTrade, auctionOnly, forTheDay, quote);
    }

    Instructions untilTheUncross() {
        return new Instructions(stopPrice, peak, expiresMicros, selfTrade, true, forTheDay, quote);
    }

    /** How much of an open quantity is shown at first. */
    long firstPeakOf(long open) {
        return peak == NO_PEAK ? open : Math.min(peak, open);
    }
}
