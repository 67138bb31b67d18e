package halyard.referencebook;

import halyard.orders.Side;
import java.util.concurrent.TimeUnit;

/** Publishes a call's indicative price when it may have changed, at most once a second (A5). */
final class Indicatives {
    private static final long GAP_MICROS = TimeUnit.SECONDS.toMicros(1);
    private static final long UNPUBLISHED = -1;

    private final Market market;
    private long notBeforeMicros;
    private long atSequence = UNPUBLISHED;
    private long atLastPrice;

    Indicatives(Market market) {
        this.market = market;
    }

    void onPhaseChange() {
        atSequence = UNPUBLISHED;
    }

    void onClockSet(long stepMicros) {
        notBeforeMicros += stepMicros;
    }

    boolean isDue() {
        boolean stale = atSequence != market.sequence() || atLastPrice != market.prices.last;
        return market.isInCall() && stale && market.nowMicros() >= notBeforeMicros;
    }

    void publishIfDue() {
        if (!isDue()) {
            return;
        }
        notBeforeMicros = market.nowMicros() + GAP_MICROS;
        atSequence = market.sequence();
        atLastPrice = market.prices.last;
        AuctionPrice price = AuctionPrice.of(market.orders.book, market.prices.last, RestingOrder::shown);
        long bid = price == null ? bestLimit(Side.BUY) : 0;
        long offer = price == null ? bestLimit(Side.SELL) : 0;
        market.publish(new Step.Indicative(market.instrument, atSequence, price, bid, offer));
    }

    private long bestLimit(Side side) {
        return market.orders.book.queue(side).stream()
                .filter(order -> !order.isMarket())
                .mapToLong(RestingOrder::price)
                .findFirst()
                .orElse(0);
    }
}
