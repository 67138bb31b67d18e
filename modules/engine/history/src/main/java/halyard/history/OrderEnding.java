package halyard.history;

import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.TradedValue;

/** What became of an order that is not open. Mutable and reused. */
public final class OrderEnding {
    public OrderStatus status = OrderStatus.UNKNOWN;
    /** 0 if there was no order. */
    public long orderId;

    public long filledQuantity;

    /** Of its fills. */
    public final TradedValue value = new TradedValue();

    /** Of its last replace or reduce, other than one that cancelled it. Empty if it had none, or ended untraded before level 7. */
    public final ClientId latestId = new ClientId();

    /** What it had open until it ended. If that is {@link OpenOrder#UNDESCRIBED}, so is its price. */
    public long cancelledQuantity;

    public long price;

    /** Its status is then {@link OrderStatus#CANCELLED}. */
    public boolean hasExpired;

    /** It rested before level 7, and the index has no end of it. So only its own events tell its last ID, and whether it expired. */
    public boolean mayBeUnindexed;

    /** For an ID that made no order. */
    void set(OrderStatus status) {
        set(status, 0, 0, value);
        value.setZero();
    }

    void set(OrderStatus status, long orderId, long filledQuantity, TradedValue value) {
        this.value.set(value);
        latestId.clear();
        hasExpired = false;
        mayBeUnindexed = false;
        this.status = status;
        this.orderId = orderId;
        this.filledQuantity = filledQuantity;
        describe(0, OpenOrder.UNDESCRIBED);
    }

    void describe(long price, long cancelledQuantity) {
        this.price = price;
        this.cancelledQuantity = cancelledQuantity;
    }

    void set(OrderEnding other) {
        set(other.status, other.orderId, other.filledQuantity, other.value);
        latestId.set(other.latestId);
        hasExpired = other.hasExpired;
        mayBeUnindexed = other.mayBeUnindexed;
        describe(other.price, other.cancelledQuantity);
    }
}
