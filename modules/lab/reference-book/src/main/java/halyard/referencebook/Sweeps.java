package halyard.referencebook;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The cancels that the primary has yet to journal for a block, the end of a day or a delisting. */
final class Sweeps {
    private final Market market;
    private final SortedMap<Long, Input.Cancel> owed = new TreeMap<>();
    /** By the name of each disconnect under way, the orders that it may or may not take. */
    private final Map<Long, List<Long>> disconnects = new TreeMap<>();

    Sweeps(Market market) {
        this.market = market;
    }

    /** It covers the orders that are open now, and no later one. */
    void start(Cause cause, Predicate<RestingOrder> covers) {
        for (RestingOrder order : market.openOrders()) {
            if (covers.test(order)) {
                owed.putIfAbsent(order.id(), new Input.Cancel(market.instrument, order.id(), cause));
            }
        }
    }

    void startDisconnect(long name, Predicate<RestingOrder> isOfItsSessions) {
        disconnects.put(
                name,
                market.openOrders().stream()
                        .filter(isOfItsSessions)
                        .map(RestingOrder::id)
                        .toList());
    }

    void endDisconnect(long name) {
        disconnects.remove(name);
    }

    boolean covers(RestingOrder order) {
        return owed.containsKey(order.id()) || disconnects.values().stream().anyMatch(ids -> ids.contains(order.id()));
    }

    List<Input.Cancel> owed() {
        owed.keySet().removeIf(orderId -> market.orders.find(orderId) == null);
        return List.copyOf(owed.values());
    }
}
