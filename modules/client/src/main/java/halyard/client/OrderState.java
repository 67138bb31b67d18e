package halyard.client;

import halyard.orders.OrderStatus;
import halyard.orders.Side;

/** What had become of an order at a position of its shard. The side, price and terms mean something while it is open. */
public record OrderState(
        OrderStatus status,
        long position,
        long orderId,
        Side side,
        long price,
        long openQuantity,
        long filledQuantity,
        Terms terms) {}
