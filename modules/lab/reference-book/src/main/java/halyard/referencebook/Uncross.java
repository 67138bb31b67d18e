package halyard.referencebook;

import halyard.orders.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fills of an auction (A2, A4, I3). Both sides are ranked once, and then each buy in turn takes from the sells. */
public final class Uncross {
    private final ReferenceBook book;
    private final long price;
    private final Deque<RestingOrder> buys;
    private final Deque<RestingOrder> sells;

    public Uncross(ReferenceBook book, long price) {
        this.book = book;
        this.price = price;
        buys = willing(book, Side.BUY, price);
        sells = willing(book, Side.SELL, price);
    }

    /** The next buy's ruling, or null at the end. Carry each one out before asking again. */
    public @Nullable Ruling next(long sequence) {
        return buys.isEmpty() || sells.isEmpty() ? null : fill(buys.remove(), sequence);
    }

    List<Execution> trade(Market market) {
        var executions = new ArrayList<Execution>();
        for (Ruling buy = next(market.nextSequence()); buy != null; buy = next(market.nextSequence())) {
            executions.addAll(market.take(Cause.UNCROSS, buy));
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

    private Ruling fill(RestingOrder buy, long sequence) {
        long nextPriority = book.priorityAt(sequence);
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

    private static Deque<RestingOrder> willing(ReferenceBook book, Side side, long price) {
        return new ArrayDeque<>(book.queue(side).stream()
                .takeWhile(order -> order.accepts(price))
                .toList());
    }
}
