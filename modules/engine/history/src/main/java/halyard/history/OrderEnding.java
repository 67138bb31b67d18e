package halyard.history;

import halyard.orders.OrderStatus;

/** What became of an order that is not open. Mutable and reused. */
public final class OrderEnding {
    public OrderStatus status = OrderStatus.UNKNOWN;
    /** 0 if there was no order. */
    public long orderId;

    public long filledQuantity;

    void set(OrderStatus status, long orderId, long filledQuantity) {
        this.status = status;
        this.orderId = orderId;
        this.filledQuantity = filledQuantity;
    }

    void set(OrderEnding other) {
        set(other.status, other.orderId, other.filledQuantity);
    }
}
