package halyard.check;

import halyard.orders.ClientId;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.referencebook.ParkedStops;
import halyard.referencebook.ReferenceBook;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;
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

    /** Whether every step since the first has been explained, so that nothing is hidden from the record. */
    boolean isWhole;

    /** The sequence number of the latest busted trade whose parties are unknown. */
    long lastUnknownTradeBusted;

    final ParkedStops stops = new ParkedStops();

    /** The known orders that the feed doesn't have. */
    private final LongHashSet hidden = new LongHashSet();

    /** The record's orders that may be open off the feed, though they are no longer followed. */
    private final LongHashSet outOfSight = new LongHashSet();

    private final LongHashSet anonymousQuotes = new LongHashSet();
    private final long snapshotSequence;

    /** Order IDs, by {@link #quoteKey}. */
    private final Long2LongHashMap quotes = new Long2LongHashMap(0);
    /** Made when it is first needed, since most books never see a mass cancel. */
    private @Nullable Holdings holdings;

    KnownBook(long sequence, List<SnapshotOrder> snapshot) {
        isWhole = sequence == 0;
        snapshotSequence = sequence;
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

    @Nullable
    RestingOrder find(long orderId) {
        RestingOrder resting = orders.find(orderId);
        return resting != null || hidden.isEmpty() ? resting : stops.find(orderId);
    }

    @Nullable
    RestingOrder quoteOf(int account, Side side) {
        RestingOrder quote = orders.find(quotes.get(quoteKey(account, side)));
        return quote == null || isAnonymous(quote) ? null : quote;
    }

    /** Returns each maker as its trade left it. */
    List<RestingOrder> carryOut(Ruling ruling) {
        var makers = new ArrayList<RestingOrder>(ruling.trades().size());
        ruling.cuts().forEach(cut -> put(cut.order()));
        for (Ruling.Trade trade : ruling.trades()) {
            put(trade.maker());
            makers.add(trade.maker());
        }
        RestingOrder order = ruling.order();
        if (order != null) {
            RestingOrder old = isWhole ? null : orders.find(order.id());
            put(old != null && isAnonymous(old) ? order.ownedBy(NOBODY) : order);
        }
        return makers;
    }

    /** Applies the events of a step that has no ruling, and returns each maker as its trade left it. */
    List<RestingOrder> follow(long sequence, List<FeedEvent> events, boolean inCall, boolean plainFlow)
            throws ImpossibleEventException {
        isWhole = false;
        var makers = new ArrayList<RestingOrder>(0);
        RestingOrder removed = null;
        for (FeedEvent event : events) {
            switch (event.kind()) {
                case REMOVE -> {
                    RestingOrder order = named(event, inCall);
                    removed = removed == null ? order : removed;
                    put(order.withOpen(0));
                }
                case RESIZE -> {
                    RestingOrder order = named(event, inCall);
                    require(
                            event.quantity() > 0 && (inCall || event.quantity() <= order.open()),
                            event,
                            "can't keep its place with that quantity");
                    put(order.movedTo(order.priority(), order.price(), event.quantity()));
                }
                case TRADE -> {
                    makers.add(trade(event, inCall));
                    removed = removed == null ? null : removed.afterFill(event.quantity());
                }
                default -> {
                    boolean isMoved =
                            removed != null && removed.id() == event.orderId() && removed.side() == event.side();
                    // A stop that is triggered, or a market order in an uncross, is shown under the number that it has
                    // long had.
                    boolean isPossible = plainFlow
                            ? (removed != null ? isMoved : event.orderId() == sequence)
                            : event.orderId() <= sequence;
                    require(
                            isPossible && orders.find(event.orderId()) == null,
                            event,
                            "is neither a new order nor the one just removed");
                    add(sequence, event, isMoved ? removed : null, inCall);
                }
            }
        }
        return makers;
    }

    void bust(long orderId, long quantity) {
        RestingOrder order = find(orderId);
        if (order != null) {
            put(order.afterBust(quantity));
        }
    }

    /** The resting orders of a mass cancel's owner. */
    List<RestingOrder> ordersOf(MassCancels.Asked asked) {
        if (holdings == null) {
            holdings = new Holdings();
            for (Side side : Wire.SIDES) {
                orders.queue(side).forEach(holdings::put);
            }
            stops.all().forEach(holdings::put);
        }
        return holdings.orderIdsOf(asked).stream()
                .map(id -> Objects.requireNonNull(find(id)))
                .toList();
    }

    /** The first difference that a subscriber could see between two books, or null. */
    @Nullable
    String differenceFrom(KnownBook other) {
        for (Side side : Wire.SIDES) {
            Iterator<RestingOrder> ours = shown(side);
            Iterator<RestingOrder> theirs = other.shown(side);
            while (ours.hasNext() || theirs.hasNext()) {
                RestingOrder our = ours.hasNext() ? ours.next() : null;
                RestingOrder their = theirs.hasNext() ? theirs.next() : null;
                if (our == null
                        || their == null
                        || our.id() != their.id()
                        || our.price() != their.price()
                        || our.shown() != their.shown()) {
                    return describe(our) + " in place of " + describe(their);
                }
            }
        }
        return null;
    }

    private Iterator<RestingOrder> shown(Side side) {
        return orders.queue(side).stream().filter(RestingOrder::isPublic).iterator();
    }

    /** Whether an order that isn't in this book may be open all the same. */
    boolean hasLostSightOf(long orderId) {
        return orderId <= snapshotSequence || outOfSight.contains(orderId);
    }

    boolean mayBeAnonymousQuote(long orderId) {
        return anonymousQuotes.contains(orderId) || (orderId > 0 && orderId <= snapshotSequence);
    }

    void onUnexplainedQuote(long orderId) {
        anonymousQuotes.add(orderId);
    }

    /** Stops following an order, unless the feed has it. */
    void loseSightOf(long orderId) {
        outOfSight.add(orderId);
        if (hidden.contains(orderId)) {
            put(Objects.requireNonNull(find(orderId)).withOpen(0));
        }
    }

    /** The known orders that the feed doesn't have. */
    List<RestingOrder> hiddenOrders() {
        return hidden.isEmpty()
                ? List.of()
                : hidden.stream().map(id -> Objects.requireNonNull(find(id))).toList();
    }

    private void put(RestingOrder order) {
        if (holdings != null) {
            RestingOrder old = find(order.id());
            if (old != null) {
                holdings.put(old.withOpen(0));
            }
            holdings.put(order);
        }
        if (!hidden.isEmpty() && hidden.remove(order.id())) {
            stops.remove(order.id());
        }
        if (order.open() > 0 && !order.isPublic()) {
            hidden.add(order.id());
        } else if (order.open() > 0 && order.instructions().quote()) {
            quotes.put(quoteKey(order.owner().account(), order.side()), order.id());
        }
        if (order.isParked()) {
            stops.add(order);
        } else {
            orders.put(order);
        }
    }

    private static long quoteKey(int account, Side side) {
        return 2L * account + side.ordinal();
    }

    private RestingOrder trade(FeedEvent event, boolean inCall) throws ImpossibleEventException {
        RestingOrder maker = named(event, false);
        RestingOrder best = Objects.requireNonNull(orders.best(maker.side()));
        if (best.id() != maker.id() && !inCall) {
            throw new ImpossibleEventException(event, "passes over " + describe(best));
        }
        require(inCall || event.price() == maker.price(), event, "is not at the resting order's price");
        require(
                event.quantity() > 0 && event.quantity() <= maker.open(),
                event,
                "is not for a quantity that the order had");
        RestingOrder after = maker.afterFill(event.quantity());
        put(after);
        return after;
    }

    private void add(long sequence, FeedEvent event, @Nullable RestingOrder known, boolean inCall)
            throws ImpossibleEventException {
        long priority = orders.priorityAt(sequence);
        RestingOrder order = known != null
                ? known.movedTo(priority, event.price(), event.quantity())
                : new RestingOrder(
                        event.orderId(), priority, NOBODY, event.side(), false, event.price(), event.quantity(), 0);
        require(event.price() > 0 && event.quantity() > 0, event, "has no price or no quantity");
        RestingOrder opposite = orders.best(order.side().opposite());
        require(inCall || opposite == null || !order.crosses(opposite), event, "leaves the book crossed");
        put(order);
    }

    /** An order becomes anonymous if the event may not tell all that happened to it: an iceberg, or a buy in an uncross. */
    private RestingOrder named(FeedEvent event, boolean inCall) throws ImpossibleEventException {
        RestingOrder order = orders.find(event.orderId());
        if (order == null || order.side() != event.side()) {
            throw new ImpossibleEventException(event, "names no resting order");
        }
        boolean staysKnown = !inCall && order.instructions().peak() == OrderTerms.NO_PEAK;
        if (!staysKnown && order.instructions().quote()) {
            onUnexplainedQuote(order.id());
        }
        return staysKnown
                ? order
                : new RestingOrder(
                        order.id(), order.priority(), NOBODY, order.side(), false, order.price(), order.shown(), 0);
    }

    private static void require(boolean holds, FeedEvent event, String reason) throws ImpossibleEventException {
        if (!holds) {
            throw new ImpossibleEventException(event, reason);
        }
    }

    private static String describe(@Nullable RestingOrder order) {
        return order == null
                ? "nothing"
                : "order " + order.id() + " (" + order.side() + " " + order.shown() + " at " + order.price() + ")";
    }
}
