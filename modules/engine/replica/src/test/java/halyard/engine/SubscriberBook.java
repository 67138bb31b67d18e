package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventReader;
import halyard.events.PublicEvents;
import halyard.orders.Side;
import halyard.referencebook.RestingOrder;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** An instrument's book as a subscriber builds it from the public events, which must all make sense to it. */
final class SubscriberBook implements PublicEvents.Book {
    private static final Comparator<Shown> BY_LEVEL =
            Comparator.comparing(Shown::side).thenComparingLong(Shown::price);

    private record Shown(long id, Side side, long price, long quantity, long priority) {}

    /** In the order of their arrival. */
    private final Map<Long, Shown> orders = new LinkedHashMap<>();

    private long sequence;

    void onEvent(EventReader event) {
        assertThat(event.result.sequence).isEqualTo(sequence + 1);
        PublicEvents.apply(event, this);
        sequence += event.endsStep ? 1 : 0;
    }

    void assertShows(Collection<RestingOrder> open) {
        assertThat(orders.values().stream().sorted(BY_LEVEL).toList())
                .as("the public book")
                .isEqualTo(open.stream()
                        .filter(RestingOrder::isPublic)
                        .sorted(Comparator.comparingLong(RestingOrder::priority))
                        .map(order ->
                                new Shown(order.id(), order.side(), order.price(), order.shown(), order.priority()))
                        .sorted(BY_LEVEL)
                        .toList());
    }

    @Override
    public void add(long orderId, Side side, long price, long quantity, long priority) {
        assertThat(Math.min(price, quantity)).isPositive();
        assertThat(orders.put(orderId, new Shown(orderId, side, price, quantity, priority)))
                .isNull();
    }

    @Override
    public void remove(long orderId, Side side) {
        assertThat(orders.remove(orderId)).extracting(Shown::side).isEqualTo(side);
    }

    @Override
    public void resize(long orderId, Side side, long quantity) {
        assertThat(quantity).isPositive();
        Shown before = Objects.requireNonNull(orders.get(orderId));
        orders.put(orderId, new Shown(orderId, side, before.price, quantity, before.priority));
    }

    @Override
    public void trade(long orderId, Side side, long price, long quantity) {
        long left = Objects.requireNonNull(orders.get(orderId)).quantity - quantity;
        if (left == 0) {
            remove(orderId, side);
        } else {
            resize(orderId, side, left);
        }
    }
}
