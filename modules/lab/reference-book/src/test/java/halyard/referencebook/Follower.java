package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.BookChange;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** One instrument as its steps alone tell it. It checks that each step's numbers add up. */
final class Follower {
    final Map<Long, RestingOrder> open = new TreeMap<>();
    final List<Execution> tradesOfToday = new ArrayList<>();

    /** The public orders' IDs, in the order in which they joined their levels. */
    private final List<Long> arrivals = new ArrayList<>();

    private long sequence;

    /** Returns the step's trades. */
    List<Execution> follow(Step step) {
        assertThat(step.sequence()).isEqualTo(step instanceof Step.Notice ? sequence : ++sequence);
        if (step instanceof Step.Bust bust) {
            undo(bust.trade());
        }
        return step instanceof Step.OfOrder own ? followOrder(own) : List.of();
    }

    List<RestingOrder> publicQueue(Side side) {
        return arrivals.stream()
                .map(this::known)
                .filter(order -> order.side() == side)
                .sorted(Comparator.comparingLong(order -> side == Side.BUY ? -order.price() : order.price()))
                .toList();
    }

    long use(int account, Side side) {
        long bought = 0;
        for (Execution trade : tradesOfToday) {
            bought += trade.buyer().owner().account() == account ? trade.quantity() : 0;
            bought -= trade.seller().owner().account() == account ? trade.quantity() : 0;
        }
        return (side == Side.BUY ? bought : -bought)
                + open.values().stream()
                        .filter(order -> order.owner().account() == account && order.side() == side)
                        .mapToLong(RestingOrder::open)
                        .sum();
    }

    private List<Execution> followOrder(Step.OfOrder step) {
        Ruling ruling = step.ruling();
        for (Ruling.Cut cut : ruling.cuts()) {
            assertThat(cut.order().open()).isEqualTo(known(cut.order().id()).open() - cut.quantity());
            assertThat(cut.quantity()).isPositive();
            put(cut.order());
        }
        RestingOrder order = ruling.order();
        if (order == null) {
            return List.of();
        }
        var trades = new ArrayList<Execution>();
        for (Ruling.Trade fill : ruling.trades()) {
            followMaker(fill, step.cause() == Cause.UNCROSS);
            boolean buys = order.side() == Side.BUY;
            trades.add(new Execution(
                    sequence,
                    trades.size(),
                    fill.price(),
                    fill.quantity(),
                    buys ? order : fill.maker(),
                    buys ? fill.maker() : order));
        }
        RestingOrder before = open.get(order.id());
        assertThat(before == null).as("a new order").isEqualTo(order.id() == sequence);
        assertThat(order.filled() - (before == null ? 0 : before.filled()))
                .isEqualTo(trades.stream().mapToLong(Execution::quantity).sum());
        if (ruling.decision().isRefusal()) {
            assertThat(order).isEqualTo(before == null ? order.withOpen(0) : before);
            assertThat(ruling.cuts()).isEmpty();
        }
        followChange(order, ruling.change());
        tradesOfToday.addAll(trades);
        return trades;
    }

    private void followMaker(Ruling.Trade fill, boolean inUncross) {
        RestingOrder before = known(fill.maker().id());
        assertThat(fill.quantity()).isBetween(1L, inUncross ? before.open() : before.shown());
        assertThat(fill.maker().open()).isEqualTo(before.open() - fill.quantity());
        assertThat(fill.maker().filled()).isEqualTo(before.filled() + fill.quantity());
        if (!inUncross) {
            assertThat(publicQueue(before.side()).get(0)).isEqualTo(before);
            assertThat(fill.price()).isEqualTo(before.price());
        }
        if (fill.quantity() >= before.shown() && arrivals.remove(before.id())) {
            arrivals.add(before.id());
        }
        put(fill.maker());
    }

    private void followChange(RestingOrder order, BookChange change) {
        if (change == BookChange.REMOVED || change == BookChange.MOVED) {
            assertThat(arrivals.remove(order.id())).isTrue();
        }
        if (change == BookChange.ADDED || change == BookChange.MOVED) {
            arrivals.add(order.id());
        }
        boolean mayBeSeen =
                order.open() > 0 && order.price() > 0 && order.instructions().stopPrice() == 0;
        assertThat(arrivals.contains(order.id())).as("on the feed").isEqualTo(mayBeSeen);
        put(order);
    }

    private void undo(Execution trade) {
        tradesOfToday.remove(trade);
        for (RestingOrder party : List.of(trade.buyer(), trade.seller())) {
            open.computeIfPresent(party.id(), (id, order) -> order.afterBust(trade.quantity()));
        }
    }

    private void put(RestingOrder order) {
        assertThat(order.filled()).isNotNegative();
        if (order.open() == 0) {
            open.remove(order.id());
            arrivals.remove(order.id());
            return;
        }
        long peak = order.instructions().peak();
        assertThat(order.shown())
                .isBetween(peak == 0 ? order.open() : 1, peak == 0 ? order.open() : Math.min(peak, order.open()));
        open.put(order.id(), order);
    }

    private RestingOrder known(long orderId) {
        return Objects.requireNonNull(open.get(orderId), "the order is not open");
    }
}
