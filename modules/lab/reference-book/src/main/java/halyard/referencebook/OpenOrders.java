package halyard.referencebook;

import halyard.orders.ClientId;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An instrument's open orders, resting or parked, and the ways to look them up. */
final class OpenOrders {
    private record Name(int account, ClientId id) {}

    private record AccountSide(int account, Side side) {
        static AccountSide of(RestingOrder order) {
            return new AccountSide(order.owner().account(), order.side());
        }
    }

    final ReferenceBook book = new ReferenceBook();
    final ParkedStops stops = new ParkedStops();

    private final Map<Name, RestingOrder> byName = new HashMap<>();
    private final Map<AccountSide, RestingOrder> quotes = new HashMap<>();
    private final NavigableSet<RestingOrder> byExpiry = new TreeSet<>(Comparator.comparingLong(
                    (RestingOrder order) -> order.instructions().expiresMicros())
            .thenComparingLong(RestingOrder::id));
    /** Made when it is first needed, since most books have no risk limit. */
    private @Nullable Map<AccountSide, BigInteger> openTotals;

    @Nullable
    RestingOrder find(long orderId) {
        RestingOrder resting = book.find(orderId);
        return resting != null ? resting : stops.find(orderId);
    }

    /** Never a quote, whose two sides share an ID. */
    @Nullable
    RestingOrder named(int account, ClientId id) {
        return byName.get(new Name(account, id));
    }

    @Nullable
    RestingOrder quoteOf(int account, Side side) {
        return quotes.get(new AccountSide(account, side));
    }

    /** Of the orders whose time has come, the earliest, and then the oldest (D2). */
    @Nullable
    RestingOrder nextToExpire(long nowMicros) {
        return byExpiry.isEmpty() || byExpiry.first().instructions().expiresMicros() > nowMicros
                ? null
                : byExpiry.first();
    }

    /** By order ID. */
    List<RestingOrder> all() {
        return Stream.of(book.queue(Side.BUY), book.queue(Side.SELL), stops.all())
                .flatMap(orders -> orders.stream())
                .sorted(Comparator.comparingLong(RestingOrder::id))
                .toList();
    }

    BigInteger openTotal(int account, Side side) {
        Map<AccountSide, BigInteger> totals = openTotals;
        if (totals == null) {
            totals = new HashMap<>();
            openTotals = totals;
            all().forEach(order -> addToTotal(order, order.open()));
        }
        return totals.getOrDefault(new AccountSide(account, side), BigInteger.ZERO);
    }

    /** Makes the changes that a ruling calls for. */
    void carryOut(Ruling ruling) {
        ruling.cuts().forEach(cut -> put(cut.order()));
        ruling.trades().forEach(trade -> put(trade.maker()));
        if (ruling.order() != null) {
            put(ruling.order());
        }
    }

    /** Takes an order's new state in place of its old one. An order with nothing open is forgotten. */
    void put(RestingOrder order) {
        RestingOrder old = stops.remove(order.id());
        if (order.isParked()) {
            stops.add(order);
        } else {
            RestingOrder rested = book.put(order);
            old = old != null ? old : rested;
        }
        if (old != null) {
            forget(old);
        }
        if (order.open() > 0) {
            remember(order);
        }
    }

    private void remember(RestingOrder order) {
        if (order.instructions().quote()) {
            quotes.put(AccountSide.of(order), order);
        } else {
            byName.put(new Name(order.owner().account(), order.owner().name()), order);
        }
        if (order.instructions().expiresMicros() != OrderTerms.NEVER) {
            byExpiry.add(order);
        }
        addToTotal(order, order.open());
    }

    private void forget(RestingOrder order) {
        if (order.instructions().quote()) {
            quotes.remove(AccountSide.of(order));
        } else {
            byName.remove(new Name(order.owner().account(), order.owner().name()));
        }
        byExpiry.remove(order);
        addToTotal(order, -order.open());
    }

    private void addToTotal(RestingOrder order, long quantity) {
        if (openTotals != null) {
            openTotals.merge(AccountSide.of(order), BigInteger.valueOf(quantity), BigInteger::add);
        }
    }
}
