package halyard.gateway.queries;

import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;

/** Hears the answers to a session's questions about its orders. */
public interface QueryListener {
    /** Of {@code order}, the price, side and open quantity are zero unless it is open. */
    void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order);

    void onOpenOrders(long request, ViewPart part, boolean last);
}
