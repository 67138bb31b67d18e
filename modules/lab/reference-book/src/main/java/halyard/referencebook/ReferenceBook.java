package halyard.referencebook;

import halyard.orders.BookChange;
import halyard.orders.Side;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One instrument's resting orders, in the order in which they would trade. */
public final class ReferenceBook {
    private final OrderQueue bids = new OrderQueue();
    private final OrderQueue asks = new OrderQueue();
    private final Map<Long, RestingOrder> byId = new HashMap<>();

    /** One side's orders: the best price first, and within a price the earliest. */
    public Collection<RestingOrder> queue(Side side) {
        return ordersOn(side).orders();
    }

    public @Nullable RestingOrder best(Side side) {
        return ordersOn(side).best();
    }

    /** The order of an account that would trade first. */
    public @Nullable RestingOrder firstOf(Side side, int account) {
        return ordersOn(side).firstOf(account);
    }

    /** Whether an order could fill completely before it met its limit, its own account or the obstacle. */
    boolean canFill(RestingOrder taker, @Nullable RestingOrder obstacle) {
        Side side = taker.side().opposite();
        Place end = Place.behind(side, taker.price());
        if (obstacle != null && obstacle.side() == side) {
            end = end.orAhead(Place.of(obstacle));
        }
        return ordersOn(side).offers(taker.open(), end, taker.owner().account());
    }

    /** How many orders {@link #firstOf} and {@link #canFill} have looked at. */
    long visits() {
        return bids.visits() + asks.visits();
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
            ordersOn(old.side()).remove(old);
        }
        if (order.open() > 0) {
            byId.put(order.id(), order);
            ordersOn(order.side()).add(order);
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

    private OrderQueue ordersOn(Side side) {
        return side == Side.BUY ? bids : asks;
    }
}
