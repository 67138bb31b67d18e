package halyard.client;

import halyard.orders.Side;

/** One of the firm's orders that was open at a position of its shard. */
public record RestingOrder(
        int account,
        int instrument,
        String symbol,
        String clientId,
        int session,
        long position,
        long orderId,
        Side side,
        long price,
        long openQuantity,
        long filledQuantity,
        Terms terms,
        boolean quote) {}
