package halyard.referencebook;

import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One side's orders. Questions are answered by walking it, until a walk has been long. */
final class OrderQueue {
    private static final int LONG_WALK = 256;

    private final NavigableMap<Place, RestingOrder> orders = new TreeMap<>();
    private @Nullable QueueIndex index;
    private long visits;

    Collection<RestingOrder> orders() {
        return Collections.unmodifiableCollection(orders.values());
    }

    @Nullable
    RestingOrder best() {
        var first = orders.firstEntry();
        return first == null ? null : first.getValue();
    }

    void add(RestingOrder order) {
        orders.put(Place.of(order), order);
        if (index != null) {
            index.add(order);
        }
    }

    void remove(RestingOrder order) {
        orders.remove(Place.of(order));
        if (index != null) {
            index.remove(order);
        }
    }

    @Nullable
    RestingOrder firstOf(int account) {
        if (index != null) {
            return orders.get(index.firstOf(account));
        }
        int walked = 0;
        for (RestingOrder order : orders.values()) {
            if (order.owner().account() == account) {
                afterWalk(walked);
                return order;
            }
            walked++;
        }
        afterWalk(walked);
        return null;
    }

    /** Whether that much is ahead of both the place and the account's first order. */
    boolean offers(long quantity, Place end, int account) {
        if (index != null) {
            return index.quantityAhead(end.orAhead(index.firstOf(account))) >= quantity;
        }
        long needed = quantity;
        int walked = 0;
        for (RestingOrder order : orders.headMap(end).values()) {
            if (order.owner().account() == account) {
                break;
            }
            needed -= order.open();
            walked++;
            if (needed <= 0) {
                break;
            }
        }
        afterWalk(walked);
        return needed <= 0;
    }

    /** How many orders the questions have looked at. */
    long visits() {
        return visits;
    }

    private void afterWalk(int walked) {
        visits += walked;
        if (walked >= LONG_WALK) {
            index = new QueueIndex();
            orders.values().forEach(index::add);
        }
    }
}
