package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.orders.BookChange;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.referencebook.ReferenceBook;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One instrument's book as the record shows it. Orders known only from the public feed belong to {@link #NOBODY}. */
final class KnownBook {
    /** For such an order, whether it is post-only and what it has filled are unknown too. */
    static final RestingOrder.Owner NOBODY = new RestingOrder.Owner(0, 0, new ClientId());

    /** Feed events that no action could have caused in this book. */
    static final class ImpossibleEventException extends Exception {
        private static final long serialVersionUID = 1;

        ImpossibleEventException(FeedEvent event, String reason) {
            super(event + " " + reason);
        }
    }

    final ReferenceBook orders = new ReferenceBook();
    /** Made when it is first needed, since most books never see a mass cancel. */
    private @Nullable Holdings holdings;

    KnownBook(List<SnapshotOrder> snapshot) {
        for (SnapshotOrder order : snapshot) {
            put(new RestingOrder(
                    order.orderId(),
                    order.priority(),
                    NOBODY,
                    order.side(),
                    false,
                    order.price(),
                    order.quantity(),
                    0));
        }
    }

    static boolean isAnonymous(RestingOrder order) {
        return order.owner().account() == NOBODY.account();
    }

    /** The events that the feed must show for a ruling. */
    static List<FeedEvent> eventsOf(Ruling ruling) {
        RestingOrder order = ruling.order();
        if (order == null) {
            return List.of();
        }
        BookChange change = ruling.change();
        var events = new ArrayList<FeedEvent>(2 + ruling.trades().size());
        if (change == BookChange.REMOVED || change == BookChange.MOVED) {
            events.add(new FeedEvent(FeedEventCode.REMOVE, order.id(), order.side(), 0, 0));
        }
        for (Ruling.Trade trade : ruling.trades()) {
            RestingOrder maker = trade.maker();
            events.add(new FeedEvent(FeedEventCode.TRADE, maker.id(), maker.side(), maker.price(), trade.quantity()));
        }
        if (change == BookChange.ADDED || change == BookChange.MOVED) {
            events.add(new FeedEvent(FeedEventCode.ADD, order.id(), order.side(), order.price(), order.open()));
        } else if (change == BookChange.RESIZED) {
            events.add(new FeedEvent(FeedEventCode.RESIZE, order.id(), order.side(), 0, order.open()));
        }
        return events;
    }

    /**
     * Applies one action's events, and returns each maker as its trade left it.
     *
     * @param newOrder the order that the action makes, if its terms are known
     */
    List<RestingOrder> follow(long sequence, List<FeedEvent> events, @Nullable RestingOrder newOrder)
            throws ImpossibleEventException {
        var makers = new ArrayList<RestingOrder>(0);
        RestingOrder removed = null;
        for (FeedEvent event : events) {
            switch (event.kind()) {
                case REMOVE -> {
                    removed = named(event);
                    put(removed.withOpen(0));
                }
                case RESIZE -> {
                    RestingOrder order = named(event);
                    require(
                            event.quantity() > 0 && event.quantity() <= order.open(),
                            event,
                            "can't keep its place with that quantity");
                    put(order.withOpen(event.quantity()));
                }
                case TRADE -> {
                    makers.add(trade(event));
                    removed = removed == null ? null : removed.afterFill(event.quantity());
                }
                default -> add(sequence, event, removed != null ? removed : newOrder);
            }
        }
        return makers;
    }

    /** The resting orders of a mass cancel's owner. */
    List<RestingOrder> ordersOf(MassCancels.Asked asked) {
        if (holdings == null) {
            holdings = new Holdings();
            for (Side side : Wire.SIDES) {
                orders.queue(side).forEach(holdings::put);
            }
        }
        return holdings.orderIdsOf(asked).stream()
                .map(id -> Objects.requireNonNull(orders.find(id)))
                .toList();
    }

    /** The first difference that a subscriber could see between two books, or null. */
    @Nullable
    String differenceFrom(KnownBook other) {
        for (Side side : Wire.SIDES) {
            Iterator<RestingOrder> ours = orders.queue(side).iterator();
            Iterator<RestingOrder> theirs = other.orders.queue(side).iterator();
            while (ours.hasNext() || theirs.hasNext()) {
                RestingOrder our = ours.hasNext() ? ours.next() : null;
                RestingOrder their = theirs.hasNext() ? theirs.next() : null;
                if (our == null
                        || their == null
                        || our.id() != their.id()
                        || our.price() != their.price()
                        || our.open() != their.open()) {
                    return describe(our) + " in place of " + describe(their);
                }
            }
        }
        return null;
    }

    private void put(RestingOrder order) {
        if (holdings != null) {
            RestingOrder old = orders.find(order.id());
            if (old != null) {
                holdings.put(old.withOpen(0));
            }
            holdings.put(order);
        }
        orders.put(order);
    }

    private RestingOrder trade(FeedEvent event) throws ImpossibleEventException {
        RestingOrder maker = named(event);
        RestingOrder best = Objects.requireNonNull(orders.best(maker.side()));
        if (best.id() != maker.id()) {
            throw new ImpossibleEventException(event, "passes over " + describe(best));
        }
        require(event.price() == maker.price(), event, "is not at the resting order's price");
        require(
                event.quantity() > 0 && event.quantity() <= maker.open(),
                event,
                "is not for a quantity that the order had");
        RestingOrder after = maker.afterFill(event.quantity());
        put(after);
        return after;
    }

    private void add(long sequence, FeedEvent event, @Nullable RestingOrder known) throws ImpossibleEventException {
        RestingOrder order = known != null
                ? known.movedTo(sequence, event.price(), event.quantity())
                : new RestingOrder(sequence, sequence, NOBODY, event.side(), false, event.price(), event.quantity(), 0);
        require(
                order.id() == event.orderId() && order.side() == event.side(),
                event,
                "is neither a new order nor the one just removed");
        require(event.price() > 0 && event.quantity() > 0, event, "has no price or no quantity");
        RestingOrder opposite = orders.best(order.side().opposite());
        require(opposite == null || !order.crosses(opposite), event, "leaves the book crossed");
        put(order);
    }

    private RestingOrder named(FeedEvent event) throws ImpossibleEventException {
        RestingOrder order = orders.find(event.orderId());
        if (order == null || order.side() != event.side()) {
            throw new ImpossibleEventException(event, "names no resting order");
        }
        return order;
    }

    private static void require(boolean holds, FeedEvent event, String reason) throws ImpossibleEventException {
        if (!holds) {
            throw new ImpossibleEventException(event, reason);
        }
    }

    private static String describe(@Nullable RestingOrder order) {
        return order == null
                ? "nothing"
                : "order " + order.id() + " (" + order.side() + " " + order.open() + " at " + order.price() + ")";
    }
}
