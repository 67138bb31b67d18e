package halyard.testbed;

import halyard.client.FeedEventKind;
import halyard.client.MarketUpdate;
import halyard.orders.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The books that one subscriber builds from the order-level feed, and what it finds wrong with that. Safe from any thread. */
final class FollowedBooks {
    /** In ticks and lots. */
    record Order(Side side, long price, long quantity, long id) {}

    private static final Comparator<Order> BEST_FIRST = Comparator.comparing(Order::side)
            .thenComparingLong(order -> order.side == Side.BUY ? -order.price : order.price);

    private static final class Book {
        /** In the order in which they joined. */
        final Map<Long, Order> orders = new LinkedHashMap<>();

        long sequence;
        long trades;
    }

    private final Map<String, Book> bySymbol = new HashMap<>();
    private long faults;
    private long latestMicros;

    synchronized void onSnapshot(String symbol, long sequence, List<Order> byPriority) {
        var book = new Book();
        book.sequence = sequence;
        byPriority.forEach(order -> book.orders.put(order.id, order));
        // A second one would hide a gap.
        faults += bySymbol.put(symbol, book) == null ? 0 : 1;
    }

    synchronized void onUpdate(MarketUpdate update) {
        Book book = bookOf(update.symbol());
        faults += update.sequence() == book.sequence + 1 ? 0 : 1;
        book.sequence = update.sequence();
        latestMicros = Math.max(latestMicros, 1000 * System.currentTimeMillis() - update.timeMicros());
        update.events().forEach(event -> apply(book, event));
    }

    synchronized int bookCount() {
        return bySymbol.size();
    }

    synchronized long sequenceOf(String symbol) {
        return bookOf(symbol).sequence;
    }

    synchronized long tradesOf(String symbol) {
        return bookOf(symbol).trades;
    }

    /** Bids and then offers, in the order in which they would trade. */
    synchronized List<Order> ordersOf(String symbol) {
        return bookOf(symbol).orders.values().stream().sorted(BEST_FIRST).toList();
    }

    /** Gaps, repeats, and events that fit no order. */
    synchronized long faults() {
        return faults;
    }

    /** The longest from an update's stamp until it came. */
    synchronized double latestMs() {
        return latestMicros / 1e3;
    }

    private Book bookOf(String symbol) {
        return Objects.requireNonNull(bySymbol.get(symbol), "there was no snapshot");
    }

    private void apply(Book book, MarketUpdate.Event event) {
        Order before = book.orders.get(event.orderId());
        faults += (before == null) == (event.kind() == FeedEventKind.ADD) ? 0 : 1;
        book.trades += event.kind() == FeedEventKind.TRADE ? 1 : 0;
        long left = before != null && event.kind() == FeedEventKind.TRADE
                ? before.quantity - event.quantity()
                : event.quantity();
        if (left == 0) {
            book.orders.remove(event.orderId());
        } else {
            book.orders.put(
                    event.orderId(),
                    new Order(event.side(), before == null ? event.price() : before.price, left, event.orderId()));
        }
    }
}
