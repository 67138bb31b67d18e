package halyard.simulator;

import halyard.client.Failure;
import halyard.client.FeedEventKind;
import halyard.client.FeedUpdate;
import halyard.client.OrderState;
import halyard.client.Reply;
import halyard.client.RestingOrder;
import halyard.client.Subscription;
import halyard.client.Terms;
import halyard.orders.Action;
import halyard.orders.OrderStatus;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Asks about orders, and at the end compares each answer with the public feed and the reference book at its position. That
 * position must cover every ack that any client had when the question was asked.
 */
final class QueryAudit {
    private record Change(long position, FeedEventKind kind, long orderId, long quantity) {}

    /** What an answer and the reference book both say of an open order. */
    private record Open(long orderId, Side side, long price, long open, long filled, long stopPrice, long peak) {
        static Open of(OrderState told) {
            return new Open(
                    told.orderId(),
                    told.side(),
                    told.price(),
                    told.openQuantity(),
                    told.filledQuantity(),
                    told.terms().stopPrice(),
                    told.terms().peak());
        }

        static Open of(RestingOrder told) {
            return new Open(
                    told.orderId(),
                    told.side(),
                    told.price(),
                    told.openQuantity(),
                    told.filledQuantity(),
                    told.terms().stopPrice(),
                    told.terms().peak());
        }
    }

    private final SimulatedVenue venue;
    private final PastOrders reference = new PastOrders();
    private final Map<Integer, List<Change>> changesByInstrument = new HashMap<>();
    private final List<Runnable> comparisons = new ArrayList<>();
    private int unanswered;

    QueryAudit(SimulatedVenue venue) {
        this.venue = venue;
    }

    void askStatus(SimulatedClient client, Action order) {
        long acked = venue.ackedThrough(order.instrument);
        client.core()
                .orderStatus(
                        order.account, order.instrument, order.clientId, later(state -> compare(order, state, acked)));
    }

    void askOpenOrders(SimulatedClient client, int instrument) {
        long acked = venue.ackedThrough(instrument);
        client.core().openOrders(0, instrument, later(orders -> compare(instrument, orders, acked)));
    }

    /** Call it once trading has ended. It reads the whole feed again, from a cursor at its very start. */
    void verify() {
        venue.await("every query's answer", 5 * SimulatedVenue.SECOND, () -> unanswered == 0);
        SimulatedClient reader = venue.newReader(venue.anySite());
        reader.core().subscribe(new Subscription(List.of(), false, venue.firstCursors()), this::remember);
        venue.awaitStream("the whole feed", reader.core()::feedPosition);
        venue.tally.add(Milestone.FAR_RESUME, 1);
        for (int shard = 0; shard < venue.venue.shardCount(); shard++) {
            reference.replay(venue, shard);
        }
        comparisons.forEach(Runnable::run);
    }

    private void remember(FeedUpdate update) {
        for (int i = 0; i < update.eventCount(); i++) {
            changesByInstrument
                    .computeIfAbsent(update.instrument, first -> new ArrayList<>())
                    .add(new Change(update.position, update.kind(i), update.orderId(i), update.quantity(i)));
        }
    }

    private void compare(Action order, OrderState state, long acked) {
        requireFresh(state.position(), acked);
        SimulatedClient.Answer ack = venue.ackOf(order);
        boolean right;
        if (ack == null || ack.position() > state.position()) {
            right = state.status() == OrderStatus.UNKNOWN || state.status() == OrderStatus.RESERVED;
        } else if (order.isQuote()) {
            right = state.status() == OrderStatus.QUOTE;
        } else {
            long open = bookAt(order.instrument, state.position()).getOrDefault(ack.orderId(), 0L);
            Open due = referenceAt(order.instrument, state.position()).get(ack.orderId());
            right = switch (state.status()) {
                case OPEN ->
                    isShownAs(open, state.openQuantity(), state.price(), state.terms())
                            && Open.of(state).equals(due);
                case FILLED, CANCELLED, REFUSED -> open == 0 && due == null;
                case UNKNOWN, RESERVED, QUOTE -> false;
            };
        }
        if (!right) {
            throw new SimulationFailure(order + ", acked as " + ack + ", was wrongly called " + state);
        }
        venue.tally.add(Milestone.ORDER_STATUS, 1);
    }

    private void compare(int instrument, List<RestingOrder> orders, long acked) {
        if (orders.isEmpty()) {
            requireEmptySince(instrument, acked);
            return;
        }
        requireFresh(orders.get(0).position(), acked);

        Map<Long, Long> book = bookAt(instrument, orders.get(0).position());
        var untold = new TreeMap<>(book);
        boolean agree = orders.stream()
                .allMatch(order -> isShownAs(
                        Objects.requireNonNullElse(untold.remove(order.orderId()), 0L),
                        order.openQuantity(),
                        order.price(),
                        order.terms()));
        if (!agree || !untold.isEmpty()) {
            throw new SimulationFailure("the open orders were " + book + ", not " + orders);
        }
        Collection<Open> due = referenceAt(instrument, orders.get(0).position()).values();
        if (orders.size() != due.size()
                || !orders.stream().map(Open::of).toList().containsAll(due)) {
            throw new SimulationFailure("the reference book had " + due + ", not " + orders);
        }
        venue.tally.add(Milestone.OPEN_ORDERS, 1);
    }

    private Map<Long, Open> referenceAt(int instrument, long position) {
        return reference.at(instrument, position).stream()
                .map(order -> new Open(
                        order.id(),
                        order.side(),
                        order.price(),
                        order.open(),
                        order.filled(),
                        order.instructions().stopPrice(),
                        order.instructions().peak()))
                .collect(Collectors.toMap(Open::orderId, order -> order));
    }

    private static boolean isShownAs(long shown, long open, long price, Terms terms) {
        if (terms.stopPrice() != OrderTerms.NO_STOP || price == Action.MARKET_PRICE) {
            return open > 0 && shown == 0;
        }
        return shown > 0
                && (terms.peak() == OrderTerms.NO_PEAK ? shown == open : shown <= Math.min(open, terms.peak()));
    }

    private static void requireFresh(long position, long acked) {
        if (position < acked) {
            throw new SimulationFailure(
                    "a query was answered as of position " + position + ", though " + acked + " was acked before it");
        }
    }

    /** An empty answer names no position, so any that is fresh will do. */
    private void requireEmptySince(int instrument, long acked) {
        if (!reference.wasEmptySince(instrument, acked)) {
            throw new SimulationFailure("instrument " + instrument + " has had open orders ever since position " + acked
                    + ", but a later query found none");
        }
    }

    /** Open quantities by order ID. */
    private Map<Long, Long> bookAt(int instrument, long position) {
        var book = new TreeMap<Long, Long>();
        for (Change change : changesByInstrument.getOrDefault(instrument, List.of())) {
            if (change.position <= position) {
                book.put(
                        change.orderId,
                        switch (change.kind) {
                            case ADD, RESIZE -> change.quantity;
                            case TRADE -> book.getOrDefault(change.orderId, 0L) - change.quantity;
                            case REMOVE -> 0L;
                        });
                book.remove(change.orderId, 0L);
            }
        }
        return book;
    }

    private <T> Reply<T> later(Consumer<T> comparison) {
        unanswered++;
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {
                unanswered--;
                comparisons.add(() -> comparison.accept(answer));
            }

            @Override
            public void onFailure(Failure failure) {
                throw new SimulationFailure("a query failed: " + failure.reason());
            }
        };
    }
}
