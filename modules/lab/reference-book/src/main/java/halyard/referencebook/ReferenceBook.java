package halyard.referencebook;

import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One instrument's resting orders, in the order in which they would trade. */
public final class ReferenceBook {
    private static final int NO_ACCOUNT = -1;

    private final OrderQueue bids = new OrderQueue();
    private final OrderQueue asks = new OrderQueue();
    private final Map<Long, RestingOrder> byId = new HashMap<>();
    private long lastPriority;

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

    /** The priority of an order that joins a level: its step's sequence number, unless that has been given out. */
    public long priorityAt(long sequence) {
        return Math.max(sequence, lastPriority + 1);
    }

    /** Whether enough is open ahead of an order's limit, the obstacle, and any order of its own that would stop it. */
    boolean mightFill(RestingOrder taker, @Nullable RestingOrder obstacle) {
        Side side = taker.side().opposite();
        Place end = taker.isMarket() ? Place.END : Place.behind(side, taker.price());
        if (obstacle != null && obstacle.side() == side) {
            end = end.orAhead(Place.of(obstacle));
        }
        boolean passesItsOwn = taker.instructions().selfTrade() == SelfTradeMode.CANCEL_RESTING;
        int stoppedBy = passesItsOwn ? NO_ACCOUNT : taker.owner().account();
        return ordersOn(side).offers(taker.open(), end, stoppedBy);
    }

    /** How many orders {@link #firstOf} and {@link #mightFill} have looked at. */
    long visits() {
        return bids.visits() + asks.visits();
    }

    public @Nullable RestingOrder find(long orderId) {
        return byId.get(orderId);
    }

    public int size() {
        return byId.size();
    }

    /** Takes an order's new state in place of its old one, which it returns. An order with nothing open leaves. */
    public @Nullable RestingOrder put(RestingOrder order) {
        RestingOrder old = byId.remove(order.id());
        if (old != null) {
            ordersOn(old.side()).remove(old);
        }
        if (order.open() > 0) {
            byId.put(order.id(), order);
            ordersOn(order.side()).add(order);
            lastPriority = Math.max(lastPriority, order.priority());
        }
        return old;
    }

    private OrderQueue ordersOn(Side side) {
        return side == Side.BUY ? bids : asks;
    }
}
