package halyard.client;

import halyard.orders.Side;
import java.util.List;
import java.util.stream.IntStream;

/** All the public events of one of an instrument's sequence numbers, perhaps none. */
public record MarketUpdate(String symbol, int epoch, long sequence, long timeMicros, List<Event> events) {
    /** What happened to one resting order. The price is 0 for a remove or a resize. */
    public record Event(FeedEventKind kind, long orderId, Side side, long quantity, long price) {}

    static MarketUpdate of(FeedUpdate update, Listing listing) {
        List<Event> events = IntStream.range(0, update.eventCount())
                .mapToObj(i -> new Event(
                        update.kind(i), update.orderId(i), update.side(i), update.quantity(i), update.price(i)))
                .toList();
        return new MarketUpdate(
                listing.symbolOf(update.instrument), update.epoch, update.sequence, update.timeMicros, events);
    }
}
