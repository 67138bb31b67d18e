package halyard.fix.reports;

import static halyard.fix.reports.SharedCaches.ORDERS_A_PLACE;

import halyard.fix.session.SessionContext;
import halyard.gateway.orders.Name;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Spares lookups, with facts that never change: the terms of a session's orders, which order an amendment's ID means, and how
 * an order ended. It may forget any of them, so no answer depends on what it has.
 */
public final class Orders {
    public final SharedCaches sharedCaches;

    private final SessionContext context;
    private final int firm;

    /** By their first IDs, oldest first. Another session may have ended some. */
    private final Map<Name, Order> open = new LinkedHashMap<>();

    /** The first is for one order, which any session may have. */
    private int places;

    public Orders(SessionContext context, SharedCaches sharedCaches) {
        this.context = context;
        firm = context.login().firm().id();
        this.sharedCaches = sharedCaches;
    }

    /** By any of its IDs, open or not. Its quantities and status may be out of date. */
    public @Nullable Order anyNamed(Name name) {
        Order order = open.get(name);
        return order != null ? order : sharedCaches.recall(name, eraOf(name));
    }

    /** By its first ID. */
    @Nullable
    Order ended(Name name) {
        Order order = sharedCaches.recall(name, eraOf(name));
        return order != null && order.open == 0 && order.name.equals(name) ? order : null;
    }

    /** A session whose firm has no more room forgets its own oldest. */
    void onNew(Order order) {
        if (context.logon().dropCopy()) {
            return;
        }
        if (open.size() > (places - 1) * ORDERS_A_PLACE) {
            if (open.isEmpty() || sharedCaches.openOrders.hasRoomFor(firm)) {
                sharedCaches.openOrders.take(firm);
                places++;
            } else {
                open.remove(open.keySet().iterator().next());
            }
        }
        open.put(order.name, order);
    }

    void onAmended(Order order) {
        Order first = open.get(order.name);
        if (first != null) {
            first.terms = order.terms;
            Name later = sharedCaches.name(order.name.account, order.name.instrument, order.latestId);
            sharedCaches.remember(later, first, eraOf(later));
        }
    }

    /** {@code isIndexed} says that a lookup would tell all of its end that the event has. */
    void onEnded(Order order, boolean isIndexed) {
        Order first = forget(order.name);
        order.timeInForce = first == null ? null : first.timeInForce;
        if (isIndexed) {
            sharedCaches.remember(order.name, order, eraOf(order.name));
        }
    }

    public void clear() {
        open.clear();
        keepPlaces(0);
    }

    private @Nullable Order forget(Name name) {
        Order order = open.remove(name);
        keepPlaces(open.size() / ORDERS_A_PLACE + 2);
        return order;
    }

    private void keepPlaces(int most) {
        for (; places > most; places--) {
            sharedCaches.openOrders.release(firm);
        }
    }

    private int eraOf(Name name) {
        return context.core().era(context.shardOf(name.instrument));
    }
}
