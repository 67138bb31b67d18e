package halyard.referencebook;

import halyard.orders.BookChange;
import halyard.orders.Side;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One instrument's resting orders, in the order in which they would trade. */
public final class ReferenceBook {
    /** A place in one side's queue. Bids negate their price, so that the best comes first on both sides. */
    private record Place(long rank, long priority) implements Comparable<Place> {
        static Place of(RestingOrder order) {
            return new Place(order.side() == Side.BUY ? -order.price() : order.price(), order.priority());
        }

        @Override
        public int compareTo(Place other) {
            return rank != other.rank ? Long.compare(rank, other.rank) : Long.compare(priority, other.priority);
        }
    }

    private final NavigableMap<Place, RestingOrder> bids = new TreeMap<>();
    private final NavigableMap<Place, RestingOrder> asks = new TreeMap<>();
    private final Map<Long, RestingOrder> byId = new HashMap<>();

    /** One side's orders: the best price first, and within a price the earliest. */
    public Collection<RestingOrder> queue(Side side) {
        return Collections.unmodifiableCollection(ordersOn(side).values());
    }

    public @Nullable RestingOrder best(Side side) {
        var first = ordersOn(side).firstEntry();
        return first == null ? null : first.getValue();
    }

    public @Nullable RestingOrder find(long orderId) {
        return byId.get(orderId);
    }

    public int size() {
        return byId.size();
    }

    /** Takes an order's new state in place of its old one. An order with nothing open leaves the book. */
    public void put(RestingOrder order) {
        RestingOrder old = byId.remove(order.id());
        if (old != null) {
            ordersOn(old.side()).remove(Place.of(old));
        }
        if (order.open() > 0) {
            byId.put(order.id(), order);
            ordersOn(order.side()).put(Place.of(order), order);
        }
    }

    /** Makes the changes that a ruling calls for. */
    public void carryOut(Ruling ruling) {
        for (Ruling.Trade trade : ruling.trades()) {
            put(trade.maker());
        }
        if (ruling.order() != null && ruling.change() != BookChange.NONE) {
            put(ruling.order());
        }
    }

    private NavigableMap<Place, RestingOrder> ordersOn(Side side) {
        return side == Side.BUY ? bids : asks;
    }
}
