package halyard.referencebook;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One side's orders as an incoming order meets them: an iceberg's new peak comes before any worse price (I2). */
final class Makers {
    private final Iterator<RestingOrder> queue;
    private final Queue<RestingOrder> refilled = new ArrayDeque<>(0);
    private @Nullable RestingOrder upcoming;

    Makers(Collection<RestingOrder> orders) {
        queue = orders.iterator();
    }

    @Nullable
    RestingOrder next() {
        if (upcoming == null && queue.hasNext()) {
            upcoming = queue.next();
        }
        RestingOrder order = upcoming;
        if (!refilled.isEmpty()
                && (order == null || order.price() != refilled.element().price())) {
            return refilled.remove();
        }
        upcoming = null;
        return order;
    }

    void sendToBackOfLevel(RestingOrder iceberg) {
        refilled.add(iceberg);
    }
}
