package halyard.referencebook;

import halyard.orders.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The fills of an auction (A2, A4, I3). Both sides are ranked once, and then each buy in turn takes from the sells. */
final class Uncross {
    private final Market market;
    private final long price;
    private final Deque<RestingOrder> buys;
    private final Deque<RestingOrder> sells;

    Uncross(Market market, long price) {
        this.market = market;
        this.price = price;
        buys = willing(market, Side.BUY, price);
        sells = willing(market, Side.SELL, price);
    }

    List<Execution> trade() {
        var executions = new ArrayList<Execution>();
        while (!buys.isEmpty() && !sells.isEmpty()) {
            executions.addAll(market.take(Cause.UNCROSS, fill(buys.remove())));
        }
        return executions;
    }

    /** Cancels what was for the auction only, oldest order first. */
    static void cancelLeftovers(Market market) {
        for (RestingOrder order : market.openOrders()) {
            if (order.instructions().auctionOnly()) {
                market.take(Cause.UNCROSS, Ruling.ending(Decision.CANCELLED_UNFILLED, order));
            }
        }
    }

    private Ruling fill(RestingOrder buy) {
        long nextPriority = market.orders.book.priorityAt(market.nextSequence());
        var trades = new ArrayList<Ruling.Trade>();
        long left = buy.open();
        while (left > 0 && !sells.isEmpty()) {
            RestingOrder sell = sells.remove();
            long quantity = Math.min(left, sell.open());
            left -= quantity;
            RestingOrder sold = sell.afterFill(quantity);
            if (sell.refillsAfter(quantity)) {
                sold = sold.withPriority(nextPriority++);
            }
            if (sold.open() > 0) {
                sells.addFirst(sold);
            }
            trades.add(new Ruling.Trade(sold, price, quantity, left));
        }
        RestingOrder bought = buy.afterFill(buy.open() - left);
        if (buy.refillsAfter(buy.open() - left)) {
            bought = bought.withPriority(nextPriority);
        }
        Decision decision = left == 0 ? Decision.TRADED : Decision.RESTED;
        return new Ruling(decision, Ruling.changeBetween(buy, bought), bought, trades, List.of(), false);
    }

    private static Deque<RestingOrder> willing(Market market, Side side, long price) {
        return new ArrayDeque<>(market.orders.book.queue(side).stream()
                .takeWhile(order -> order.accepts(price))
                .toList());
    }
}
