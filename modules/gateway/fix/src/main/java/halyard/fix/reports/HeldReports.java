package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.reports.PastOrder.Lack;
import halyard.fix.reports.ReportWriter.Delivery;
import halyard.fix.resume.Marks;
import halyard.fix.session.SessionContext;
import halyard.gateway.base.FairPlaces;
import halyard.gateway.orders.Name;
import halyard.gateway.uplink.BustLookup;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Side;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a report needs beyond its event, as of that event: how a refusal's or a bust's order had ended, and what an old
 * event leaves out. The report waits for that, and its shard's later ones behind it.
 */
public final class HeldReports {
    /** Past this, the session's streams wait too. */
    private static final int MAX_HELD = 16_384;
    /** Like any question for a report, it is answered even if the firm has lost the account. */
    private static final BustLookup AS_IT_IS = new BustLookup(0, BustLookup.NOW);

    /** Takes the reports that are ready. See {@link Reports#send}. */
    public interface Outlet {
        void send(EventReader event, @Nullable OwnFill own, @Nullable Order order, Delivery delivery);
    }

    /** A copy of a report. */
    private final class Held {
        private final PackedEvent event;
        private final @Nullable OwnFill own;
        private final Delivery delivery;
        private @Nullable Order order;
        private @Nullable PastOrder past;
        private int questions;

        Held(EventReader event, @Nullable OwnFill own, Delivery delivery) {
            this.event = new PackedEvent(event);
            this.own = own == null ? null : own.copy();
            this.delivery = delivery;
        }

        void query(Name name, BustLookup lookup, BiConsumer<OrderStatus, OpenOrder> listener) {
            questions++;
            queries.ask(name, lookup, marks.of(name.instrument).toldUpTo(), () -> true, (status, state) -> {
                listener.accept(status, state);
                onAnswer();
            });
        }

        void recall(Name name, long orderId, Lack lack, Consumer<PastOrder> listener) {
            questions++;
            pastOrders.ask(name, orderId, event.unpack(), lack, found -> {
                listener.accept(found);
                onAnswer();
            });
        }

        private void onAnswer() {
            questions--;
            release(lineOf(event.instrument));
        }
    }

    private final SessionContext context;
    private final SharedCaches sharedCaches;
    private final Orders orders;
    private final Marks marks;
    private final OrderQueries queries;
    private final PastOrders pastOrders;
    private final Outlet outlet;
    private final List<ArrayDeque<Held>> byShard;
    private final FairPlaces places;
    private final int firm;
    private int count;

    public HeldReports(
            SessionContext context,
            Orders orders,
            Marks marks,
            OrderQueries queries,
            PastOrders pastOrders,
            Outlet outlet) {
        this.context = context;
        this.orders = orders;
        this.marks = marks;
        this.queries = queries;
        this.pastOrders = pastOrders;
        this.outlet = outlet;
        sharedCaches = orders.sharedCaches;
        places = sharedCaches.heldReports;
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

    /** Passes a report to the outlet, now or in its turn. Returns whether it has to wait. */
    public boolean offer(EventReader event, @Nullable OwnFill own, Delivery delivery) {
        if (own != null && event.kind == EventKind.BUST) {
            return offerBust(event, own, delivery);
        }
        if (Reports.isRefusedAmendment(event)) {
            return !context.logon().dropCopy() && offerRefusal(event, delivery);
        }
        Lack lack = PastOrder.lackOf(event, own, mayLackAnId(event));
        if (lack == Lack.NOTHING) {
            return pass(event, own, null, delivery);
        }
        complete(hold(event, own, delivery), event, lack);
        return true;
    }

    private boolean offerRefusal(EventReader event, Delivery delivery) {
        if (event.result.openQuantity > 0) {
            return offerRefusalOfOpenOrder(event, delivery);
        }
        if (event.result.outcome == Outcome.RESERVED) {
            return pass(event, null, null, delivery);
        }
        Name name = Reports.nameOf(event, null, sharedCaches);
        long sequence = event.result.sequence;
        Order ended = orders.ended(name);
        if (ended != null) {
            return pass(event, null, ended.id < sequence ? ended : null, delivery);
        }
        boolean isOld = event.predatesLevel7;
        Held held = hold(event, null, delivery);
        held.query(name, AS_IT_IS, (status, state) -> {
            // An order that is older than the refusal had ended by then, and stays as it was.
            if (state.orderId != 0 && state.orderId < sequence) {
                boolean mayLackItsId = (isOld || state.mayBeUnindexed) && state.trail.latestId.isEmpty();
                takeOrder(held, name, state.side, status, state, mayLackItsId);
            }
        });
        return true;
    }

    /**
     * A refusal has no ExecID to be dropped by. So one that may be a copy has its order's present status, or it would undo
     * what the client has heard since.
     */
    private boolean offerRefusalOfOpenOrder(EventReader event, Delivery delivery) {
        Lack lack = PastOrder.lackOf(event, null, mayLackAnId(event));
        if (delivery == Delivery.FIRST && lack == Lack.NOTHING) {
            return pass(event, null, null, delivery);
        }
        Held held = hold(event, null, delivery);
        if (lack != Lack.NOTHING) {
            complete(held, event, lack);
        }
        if (delivery != Delivery.FIRST) {
            Name name = Reports.nameOf(event, null, sharedCaches);
            held.query(name, AS_IT_IS, (status, state) -> {
                held.order = state.orderId == 0 ? null : Order.asQueried(name, state.side, status, state);
            });
        }
        return true;
    }

    private boolean offerBust(EventReader event, OwnFill own, Delivery delivery) {
        OpenOrder open = event.bustedOrders == null ? null : event.bustedOrders.of(own.side);
        if (open != null && open.trail.value.isKnown() && !(mayLackAnId(event) && open.trail.latestId.isEmpty())) {
            return pass(event, own, null, delivery);
        }
        boolean mayHaveBeenOpen = open != null || event.bustedOrders == null;
        Name name = Reports.nameOf(event, own, sharedCaches);
        Side side = own.side;
        Held held = hold(event, own, delivery);
        held.query(name, new BustLookup(own.orderId, event.result.sequence), (status, state) -> {
            if (state.orderId != 0) {
                boolean lacksSome = !state.trail.value.isKnown() || state.cancelledQuantity == OpenOrder.UNDESCRIBED;
                takeOrder(held, name, side, status, state, mayHaveBeenOpen || lacksSome);
            }
        });
        return true;
    }

    private void takeOrder(Held held, Name name, Side side, OrderStatus status, OpenOrder queried, boolean isInDoubt) {
        if (!isInDoubt) {
            Order ended = Order.asQueried(name, side, status, queried);
            held.order = ended;
            // It may have ended before its trail was restored.
            if (queried.trail.latestId.isEmpty() && pastOrders.trailsWholeFrom(name.instrument) > 1) {
                held.recall(name, ended.id, Lack.PERHAPS_AN_ID, past -> ended.takeLatestId(past.state.trail));
            }
            return;
        }
        held.recall(name, queried.orderId, Lack.MORE, past -> {
            if (past.state.openQuantity > 0) {
                past.state.cancelledQuantity = OpenOrder.UNDESCRIBED;
                held.order = Order.asQueried(name, side, OrderStatus.OPEN, past.state);
            } else {
                past.complete(queried);
                held.order = Order.asQueried(name, side, status, queried);
            }
        });
    }

    private boolean mayLackAnId(EventReader event) {
        return event.position < pastOrders.trailsWholeFrom(event.action.instrument);
    }

    private void complete(Held held, EventReader event, Lack lack) {
        long orderId = held.own != null
                ? held.own.orderId
                : event.kind == EventKind.CUT ? event.cut.order.orderId : event.result.orderId;
        held.recall(Reports.nameOf(event, held.own, sharedCaches), orderId, lack, past -> held.past = past);
    }

    /** For a report that has all it needs. */
    private boolean pass(EventReader event, @Nullable OwnFill own, @Nullable Order order, Delivery delivery) {
        if (count == 0 || lineOf(event.action.instrument).isEmpty()) {
            outlet.send(event, own, order, delivery);
            return false;
        }
        hold(event, own, delivery).order = order;
        return true;
    }

    private Held hold(EventReader event, @Nullable OwnFill own, Delivery delivery) {
        var held = new Held(event, own, delivery);
        lineOf(event.action.instrument).add(held);
        count++;
        places.take(firm);
        marks.of(event.action.instrument).onOwed(event.position);
        return held;
    }

    private void release(ArrayDeque<Held> line) {
        while (!line.isEmpty() && line.element().questions == 0) {
            Held held = line.remove();
            count--;
            places.release(firm);
            marks.of(held.event.instrument).onPaid(held.event.position);
            EventReader event = held.event.unpack();
            if (held.past != null) {
                held.past.complete(event, held.own);
            }
            outlet.send(event, held.own, held.order, held.delivery);
        }
    }

    private ArrayDeque<Held> lineOf(int instrument) {
        return byShard.get(context.shardOf(instrument));
    }
}
