package halyard.fix.reports;

import halyard.fix.orders.OpenIds;
import halyard.fix.session.SessionContext;
import halyard.fix.session.SharedCaches;
import halyard.gateway.core.orders.Name;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open orders that one session had at its logon or has seen in its reports, oldest first for each shard. */
public final class Orders {
    /** Beside the first, however short of memory the gateway is. */
    private static final int MIN_LATER_IDS = 4;

    record Scope(int account, int instrument) {
        static Scope of(Name name) {
            return new Scope(name.account, name.instrument);
        }
    }

    private final SessionContext context;
    private final int firm;
    private final SharedCaches sharedCaches;
    private final OpenIds<Order> openIds;
    private final Map<Scope, Integer> ordersWithUnknownIds = new LinkedHashMap<>();
    private final List<Map<Name, Order>> byShard = new ArrayList<>();

    public Orders(SessionContext context) {
        this.context = context;
        firm = context.login().firm().id();
        sharedCaches = context.server().sharedCaches;
        openIds = sharedCaches.newOpenIds();
        for (int shard = 0; shard < context.shardCount(); shard++) {
            byShard.add(new LinkedHashMap<>());
        }
    }

    /** By the ID of its NewOrderSingle. */
    @Nullable
    public Order open(Name name) {
        return shardOf(name).get(name);
    }

    /** By any of its IDs, open or not. One that is another session's may be out of date. */
    @Nullable
    public Order anyNamed(Name name) {
        Order order = open(name);
        return order != null ? order : sharedCaches.recall(name, eraOf(name));
    }

    /** A session whose firm has no more room forgets its own oldest. */
    void add(Order order) {
        Map<Name, Order> orders = shardOf(order.name);
        if (!sharedCaches.openOrders.hasRoomFor(firm) && !orders.isEmpty()) {
            Order oldest = orders.values().iterator().next();
            finish(oldest);
            if (!context.logon().dropCopy()) {
                ordersWithUnknownIds.merge(
                        Scope.of(oldest.name), 1, Integer::sum); // For good, since its end may go unseen.
            }
        }
        unlist(orders.put(order.name, order));
        sharedCaches.openOrders.take(firm);
        order.byFirstId = openIds.add(order.name.id, order.name, order);
    }

    /**
     * Takes on an order that a query found open, so that its IDs are known to be in use. The reports may still be behind
     * that, so they get its latest ID and price from their own events.
     */
    public void inherit(OpenOrder open, long position) {
        Name name = sharedCaches.name(open.account, open.instrument, open.clientId.copy());
        Order seen = anyNamed(name);
        if (open.details.terms.quote || open(name) != null || (seen != null && seen.open == 0)) {
            return;
        }
        var order = new Order(name, open.orderId, open.side, position);
        order.timeInForce = open.timeInForce();
        order.takeTerms(open.details.terms);
        order.setQuantities(open.filledQuantity, open.openQuantity);
        order.isInherited = true;
        add(order);
        if (!open.trail.latestId.isEmpty()) {
            addLaterId(order, open.trail.latestId.copy());
            onIdsUnknown(order);
        }
    }

    private void onIdsUnknown(Order order) {
        if (!order.mayLackIds && !context.logon().dropCopy()) {
            order.mayLackIds = true;
            ordersWithUnknownIds.merge(Scope.of(order.name), 1, Integer::sum);
        }
    }

    Set<Scope> scopesWithUnknownIds() {
        return ordersWithUnknownIds.keySet();
    }

    void addEarlierId(Name name, ClientId id) {
        Order order = open(name);
        if (order != null && !id.equals(name.id)) {
            addLaterId(order, id.copy());
        }
    }

    @Nullable
    Order elsewhere(Name name) {
        return openIds.elsewhere(name.account, name.instrument, name.id);
    }

    /** For an open order whose latest ID has changed. */
    void rename(Order order) {
        addLaterId(order, order.latestId);
    }

    private void addLaterId(Order order, ClientId id) {
        sharedCaches.remember(
                sharedCaches.name(order.name.account, order.name.instrument, id), order, eraOf(order.name));
        if (order.byLaterIds == null) {
            order.byLaterIds = new ArrayDeque<>(MIN_LATER_IDS);
        } else if (order.byLaterIds.size() >= MIN_LATER_IDS && !sharedCaches.laterIds.hasRoomFor(firm)) {
            onIdsUnknown(order);
            openIds.remove(order.byLaterIds.remove());
            sharedCaches.laterIds.release(firm);
        }
        sharedCaches.laterIds.take(firm);
        order.byLaterIds.add(openIds.add(id, order.name, order));
    }

    void finish(Order order) {
        unlist(shardOf(order.name).remove(order.name));
        sharedCaches.remember(order.name, order, eraOf(order.name));
    }

    /** An open order of the session that has this ID, though not under the account and instrument of the request. */
    @Nullable
    public Order elsewhere(Action request, ClientId id) {
        return openIds.elsewhere(request.account, request.instrument, id);
    }

    public boolean hasOpenOrderWithId(ClientId id) {
        return openIds.elsewhere(0, 0, id) != null;
    }

    public long oldestPosition(int shard) {
        Map<Name, Order> orders = byShard.get(shard);
        return orders.isEmpty() ? Long.MAX_VALUE : orders.values().iterator().next().since;
    }

    public void clear() {
        for (Map<Name, Order> orders : byShard) {
            orders.values().forEach(this::unlist);
            orders.clear();
        }
    }

    private void unlist(@Nullable Order order) {
        if (order != null) {
            sharedCaches.openOrders.release(firm);
            openIds.remove(order.byFirstId);
            if (order.byLaterIds != null) {
                order.byLaterIds.forEach(openIds::remove);
                order.byLaterIds.forEach(id -> sharedCaches.laterIds.release(firm));
            }
            if (order.mayLackIds) {
                ordersWithUnknownIds.computeIfPresent(
                        Scope.of(order.name), (scope, count) -> count == 1 ? null : count - 1);
            }
            order.mayLackIds = false;
            order.byFirstId = null;
            order.byLaterIds = null;
        }
    }

    private int eraOf(Name name) {
        return context.core().era(context.shardOf(name.instrument));
    }

    private Map<Name, Order> shardOf(Name name) {
        return byShard.get(context.shardOf(name.instrument));
    }
}
