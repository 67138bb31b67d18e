package halyard.client;

import java.util.List;

/** One instrument's resting orders after a sequence number, each side in the order in which it would trade. */
public record BookSnapshot(int instrument, long sequence, List<Order> bids, List<Order> asks) {
    /** A resting order. Within a price, the lower priority trades first. */
    public record Order(long orderId, long priority, long price, long quantity) {}
}
