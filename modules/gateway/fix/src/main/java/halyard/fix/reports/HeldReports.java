package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.reports.ReportWriter.Delivery;
import halyard.fix.resume.Marks;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.orders.Name;
import halyard.gateway.core.session.FairPlaces;
import halyard.gateway.core.uplink.BustLookup;
import halyard.orders.Action;
import halyard.orders.MarketControl;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The refusal of an amendment doesn't say how its order ended, or whether there was one. Nor does one that is sent again
 * say what the client has heard since, and it has no ExecID to be dropped by. Such a refusal waits until the venue has
 * given its order's state, and the shard's later reports behind it. So does a bust whose event lacks the order.
 */
public final class HeldReports {
    /** Past this, the session's streams wait too. */
    private static final int MAX_HELD = 16_384;

    /** A copy of a report. */
    public static final class Held {
        public final PackedEvent event;
        public final Delivery delivery;

        /** Null for an ack or a cut. */
        @Nullable
        public OwnFill own;

        /** It is such a refusal or bust, and {@link #order} is what the venue has said of its order, or of one that has its ID elsewhere. */
        public boolean wasQueried;

        @Nullable
        public Order order;

        /** Of a bust from before level 7, once that is in force: its order as it left it. */
        @Nullable
        public Order recalled;

        private @Nullable BustLookup bust;
        private MarketControl.@Nullable Bust tradeToRecall;
        private boolean awaitsOrder;

        /** What a refusal names, until that has been sought among the {@link EarlierIds}. */
        private @Nullable Name unsought;

        private Held(PackedEvent event, Delivery delivery) {
            this.event = event;
            this.delivery = delivery;
        }
    }

    private final SessionContext context;
    private final Orders orders;
    private final Marks marks;
    private final OrderQueries queries;
    private final EarlierIds earlierIds;
    private final OrdersAtBusts ordersAtBusts;
    private final Consumer<Held> outlet;
    private final List<ArrayDeque<Held>> byShard;
    private final FairPlaces places;
    private final int firm;
    private int count;

    public HeldReports(
            SessionContext context,
            Orders orders,
            Marks marks,
            OrderQueries queries,
            EarlierIds earlierIds,
            OrdersAtBusts ordersAtBusts,
            Consumer<Held> outlet) {
        this.context = context;
        this.orders = orders;
        this.marks = marks;
        this.queries = queries;
        this.earlierIds = earlierIds;
        this.ordersAtBusts = ordersAtBusts;
        this.outlet = outlet;
        places = context.server().sharedCaches.heldReports;
        firm = context.login().firm().id();
        byShard = Stream.generate(ArrayDeque<Held>::new)
                .limit(context.shardCount())
                .toList();
    }

    public boolean isFull() {
        return count >= MAX_HELD || (count > 0 && !places.hasRoomFor(firm));
    }

    public void clear() {
        for (; count > 0; count--) {
            places.release(firm);
        }
        byShard.forEach(ArrayDeque::clear);
    }

    /** Returns false if the report can go at once. Otherwise it comes to the outlet in its turn. */
    public boolean takes(EventReader event, @Nullable OwnFill own, Delivery delivery) {
        ArrayDeque<Held> line = byShard.get(context.shardOf(event.action.instrument));
        List<Name> names = List.of();
        if (event.kind == EventKind.ACTION && delivery != Delivery.NONE) {
            names = ordersToAskAbout(event, delivery, !line.isEmpty());
        } else if (event.kind == EventKind.BUST
                && own != null
                && delivery != Delivery.NONE
                && (event.bustedOrders == null || event.bustedOrders.of(own.side) == null)) {
            names = List.of(
                    context.server().sharedCaches.name(own.account, event.action.instrument, own.orderName.copy()));
        }
        Name unsought = delivery == Delivery.NONE ? null : nameToSeek(event);
        if (line.isEmpty() && names.isEmpty() && unsought == null) {
            return false;
        }
        var held = new Held(new PackedEvent(event), delivery);
        held.own = own == null ? null : own.copy();
        line.add(held);
        count++;
        places.take(firm);
        marks.of(event.action.instrument).onOwed(event.position);
        if (!names.isEmpty() || unsought != null) {
            held.unsought = unsought;
            held.wasQueried = true;
            held.awaitsOrder = true;
            if (own != null) {
                boolean isDescribed = event.bustedOrders != null;
                boolean isDated =
                        isDescribed || marks.of(event.action.instrument).hasLevel7();
                held.bust = new BustLookup(own.orderId, isDated ? event.result.sequence : BustLookup.NOW);
                held.tradeToRecall = isDated && !isDescribed ? event.bust() : null;
            }
            askForFirstThatExists(names, held, line);
        }
        return true;
    }

    private void askForFirstThatExists(List<Name> names, Held held, ArrayDeque<Held> line) {
        if (names.isEmpty()) {
            onNoOrder(held, line);
            return;
        }
        Name name = names.get(0);
        queries.ask(name, held.bust, marks.of(name.instrument).toldUpTo(), () -> true, (status, state) -> {
            if (state.orderId == 0) {
                askForFirstThatExists(names.subList(1, names.size()), held, line);
                return;
            }
            held.order = Order.asQueried(name, held.own == null ? state.side : held.own.side, status, state, 0);
            if (held.tradeToRecall != null) {
                recall(held.tradeToRecall, held.order, held, line);
            } else {
                held.awaitsOrder = false;
                release(line);
            }
        });
    }

    /** The venue's answer is right only if the order had ended before the bust. */
    private void recall(MarketControl.Bust trade, Order queried, Held held, ArrayDeque<Held> line) {
        ordersAtBusts.ask(trade, queried.id, held.event.position, open -> {
            held.recalled =
                    open == null ? queried : Order.asQueried(queried.name, queried.side, OrderStatus.OPEN, open, 0);
            held.awaitsOrder = false;
            release(line);
        });
    }

    private void onNoOrder(Held held, ArrayDeque<Held> line) {
        Name name = held.unsought;
        if (name == null) {
            held.awaitsOrder = false;
            release(line);
            return;
        }
        held.unsought = null;
        earlierIds.seek(name, () -> {
            Order meant = orders.elsewhere(name);
            askForFirstThatExists(meant == null ? List.of() : List.of(meant.name), held, line);
        });
    }

    private @Nullable Name nameToSeek(EventReader event) {
        Action action = event.action;
        if (event.kind != EventKind.ACTION || !action.hasRef() || event.result.orderId != 0) {
            return null;
        }
        Name name = context.server().sharedCaches.name(action.account, action.instrument, action.refId.copy());
        return earlierIds.mayInclude(name) && orders.anyNamed(name) == null ? name : null;
    }

    private void release(ArrayDeque<Held> line) {
        while (!line.isEmpty() && !line.element().awaitsOrder) {
            Held held = line.remove();
            count--;
            places.release(firm);
            marks.of(held.event.instrument).onPaid(held.event.position);
            outlet.accept(held);
        }
    }

    /** A drop copy gets no refusals of amendments. What is known now may not hold once the reports ahead have gone. */
    private List<Name> ordersToAskAbout(EventReader event, Delivery delivery, boolean isBehind) {
        Action action = event.action;
        Outcome outcome = event.result.outcome;
        if (!action.hasRef()
                || !(outcome.isRefusal() || outcome == Outcome.RESERVED)
                || context.logon().dropCopy()) {
            return List.of();
        }
        Name name = context.server().sharedCaches.name(action.account, action.instrument, action.refId.copy());
        if (event.result.openQuantity > 0) {
            return delivery == Delivery.FIRST ? List.of() : List.of(name);
        }
        Order known = orders.anyNamed(name);
        List<Name> names = new ArrayList<>();
        if (outcome == Outcome.REFUSED_NO_OPEN_ORDER && (isBehind || known == null || known.open > 0)) {
            names.add(name);
        }
        // The session's reports don't show whether another session has ended it.
        Order meant = known == null ? orders.elsewhere(action, action.refId) : null;
        if (meant != null) {
            names.add(meant.name);
        }
        return names;
    }
}
