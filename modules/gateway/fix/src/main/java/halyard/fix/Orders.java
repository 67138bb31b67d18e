package halyard.fix;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open orders that one session has seen in its reports, oldest first for each shard. */
final class Orders {
    private final Seat seat;
    private final Memory memory;
    private final List<Map<Name, Order>> byShard = new ArrayList<>();

    Orders(Seat seat) {
        this.seat = seat;
        memory = seat.server().memory;
        for (int shard = 0; shard < seat.shardCount(); shard++) {
            byShard.add(new LinkedHashMap<>());
        }
    }

    /** By the ID of its NewOrderSingle. */
    @Nullable
    Order open(Name name) {
        return shardOf(name).get(name);
    }

    /** By any of its IDs, open or not. One that is another session's may be out of date. */
    @Nullable
    Order anyNamed(Name name) {
        Order order = open(name);
        return order != null ? order : memory.recall(name);
    }

    /** The session whose order takes the gateway over its limit forgets its own oldest. */
    void add(Order order) {
        Map<Name, Order> orders = shardOf(order.name);
        if (memory.isOverfull() && !orders.isEmpty()) {
            finish(orders.values().iterator().next());
        }
        memory.addOpenOrders(orders.put(order.name, order) == null ? 1 : 0);
    }

    void finish(Order order) {
        memory.addOpenOrders(shardOf(order.name).remove(order.name) == null ? 0 : -1);
        memory.remember(order.name, order);
    }

    long oldestPosition(int shard) {
        Map<Name, Order> orders = byShard.get(shard);
        return orders.isEmpty() ? Long.MAX_VALUE : orders.values().iterator().next().since;
    }

    void clear() {
        for (Map<Name, Order> orders : byShard) {
            memory.addOpenOrders(-orders.size());
            orders.clear();
        }
    }

    private Map<Name, Order> shardOf(Name name) {
        return byShard.get(seat.shardOf(name.instrument));
    }
}
