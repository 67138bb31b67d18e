package halyard.fix;

import halyard.gateway.core.Name;
import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The open orders that one session has seen in its reports, oldest first for each shard. */
final class Orders {
    /** Beside the first, however short of memory the gateway is. */
    private static final int MIN_LATER_IDS = 4;

    private final Seat seat;
    private final Memory memory;
    private final OpenIds<Order> openIds;
    private final List<Map<Name, Order>> byShard = new ArrayList<>();

    Orders(Seat seat) {
        this.seat = seat;
        memory = seat.server().memory;
        openIds = memory.newOpenIds();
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
        return order != null ? order : memory.recall(name, eraOf(name));
    }

    /** The session whose order takes the gateway over its limit forgets its own oldest. */
    void add(Order order) {
        Map<Name, Order> orders = shardOf(order.name);
        if (memory.isOverfull() && !orders.isEmpty()) {
            finish(orders.values().iterator().next());
        }
        unlist(orders.put(order.name, order));
        memory.addOpenOrders(1);
        order.byFirstId = openIds.add(order.name.id, order.name, order);
    }

    /** For an open order whose latest ID has changed. */
    void rename(Order order) {
        memory.remember(
                memory.name(order.name.account, order.name.instrument, order.latestId), order, eraOf(order.name));
        if (order.byLaterIds == null) {
            order.byLaterIds = new ArrayDeque<>(MIN_LATER_IDS);
        } else if (order.byLaterIds.size() >= MIN_LATER_IDS && memory.hasTooManyLaterIds()) {
            openIds.remove(order.byLaterIds.remove());
            memory.addLaterIds(-1);
        }
        memory.addLaterIds(1);
        order.byLaterIds.add(openIds.add(order.latestId, order.name, order));
    }

    void finish(Order order) {
        unlist(shardOf(order.name).remove(order.name));
        memory.remember(order.name, order, eraOf(order.name));
    }

    /** An open order of the session that has this ID, though not under the account and instrument of the request. */
    @Nullable
    Order elsewhere(Action request, ClientId id) {
        return openIds.elsewhere(request.account, request.instrument, id);
    }

    boolean hasOpenOrderWithId(ClientId id) {
        return openIds.elsewhere(0, 0, id) != null;
    }

    long oldestPosition(int shard) {
        Map<Name, Order> orders = byShard.get(shard);
        return orders.isEmpty() ? Long.MAX_VALUE : orders.values().iterator().next().since;
    }

    void clear() {
        for (Map<Name, Order> orders : byShard) {
            orders.values().forEach(this::unlist);
            orders.clear();
        }
    }

    private void unlist(@Nullable Order order) {
        if (order != null) {
            memory.addOpenOrders(-1);
            openIds.remove(order.byFirstId);
            if (order.byLaterIds != null) {
                order.byLaterIds.forEach(openIds::remove);
                memory.addLaterIds(-order.byLaterIds.size());
            }
            order.byFirstId = null;
            order.byLaterIds = null;
        }
    }

    private int eraOf(Name name) {
        return seat.core().era(seat.shardOf(name.instrument));
    }

    private Map<Name, Order> shardOf(Name name) {
        return byShard.get(seat.shardOf(name.instrument));
    }
}
