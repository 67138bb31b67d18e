package halyard.fix;

import halyard.events.EventReader;
import halyard.fix.ReportWriter.Delivery;
import halyard.gateway.core.Name;
import halyard.gateway.core.OwnFill;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Fill;
import halyard.orders.Outcome;
import halyard.orders.Result;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The refusal of an amendment that found no open order doesn't say how that order ended, or whether there was one. If
 * the session has not seen its end, the refusal waits until the venue has said, and the shard's later reports behind it.
 */
final class HeldReports {
    /** Past this, the session's streams wait too. */
    private static final int MAX_HELD = 16_384;

    /** A copy of an ack or a fill. */
    static final class Held {
        final EventReader event = new EventReader();
        final Delivery delivery;

        /** Null for an ack. */
        @Nullable
        OwnFill own;

        /** It is such a refusal, and {@link #order} is what the venue has said of its order, if there was one. */
        boolean wasQueried;

        @Nullable
        Order order;

        private boolean awaitsOrder;

        private Held(Delivery delivery) {
            this.delivery = delivery;
        }
    }

    private final Seat seat;
    private final Orders orders;
    private final Marks marks;
    private final OrderQueries queries;
    private final Consumer<Held> outlet;
    private final List<ArrayDeque<Held>> byShard;
    private final UnsafeBuffer bytes = new UnsafeBuffer(new byte[Result.MAX_ENCODED_LENGTH + Fill.MAX_ENCODED_LENGTH]);
    private int count;

    HeldReports(Seat seat, Orders orders, Marks marks, OrderQueries queries, Consumer<Held> outlet) {
        this.seat = seat;
        this.orders = orders;
        this.marks = marks;
        this.queries = queries;
        this.outlet = outlet;
        byShard =
                Stream.generate(ArrayDeque<Held>::new).limit(seat.shardCount()).toList();
    }

    boolean isFull() {
        return count >= MAX_HELD;
    }

    /** Returns false if the report can go at once. Otherwise it comes to the outlet in its turn. */
    boolean takes(EventReader event, @Nullable OwnFill own, Delivery delivery) {
        ArrayDeque<Held> line = byShard.get(seat.shardOf(event.action.instrument));
        boolean lacksOrder = own == null && delivery != Delivery.NONE && lacksItsOrder(event);
        if (line.isEmpty() && !lacksOrder) {
            return false;
        }
        Held held = copyOf(event, own, delivery);
        line.add(held);
        count++;
        marks.of(event.action.instrument).onOwed(event.position);
        if (lacksOrder) {
            Name name = nameOf(held.event);
            held.wasQueried = true;
            held.awaitsOrder = true;
            queries.ask(name, () -> true, (status, state) -> {
                held.order = state.orderId == 0 ? null : Order.asQueried(name, state.side, status, state, 0);
                held.awaitsOrder = false;
                release(line);
            });
        }
        return true;
    }

    private void release(ArrayDeque<Held> line) {
        while (!line.isEmpty() && !line.element().awaitsOrder) {
            Held held = line.remove();
            count--;
            marks.of(held.event.action.instrument).onPaid(held.event.position);
            outlet.accept(held);
        }
    }

    /** A drop copy gets no refusals of amendments. */
    private boolean lacksItsOrder(EventReader event) {
        if (event.result.outcome != Outcome.REFUSED_NO_OPEN_ORDER
                || seat.logon().dropCopy()) {
            return false;
        }
        Order known = orders.anyNamed(nameOf(event));
        return known == null || known.open > 0;
    }

    private Held copyOf(EventReader event, @Nullable OwnFill own, Delivery delivery) {
        var held = new Held(delivery);
        EventReader copy = held.event;
        var out = new ByteWriter().wrap(bytes, 0);
        var in = new ByteReader().wrap(bytes, 0, bytes.capacity());
        copy.action.set(event.action);
        event.result.write(out);
        copy.result.read(in);
        if (own != null) {
            event.fill.write(out);
            copy.fill.read(in);
            held.own = own.copy();
        }
        copy.cancelCause = event.cancelCause;
        copy.position = event.position;
        copy.epoch = event.epoch;
        copy.timeMicros = event.timeMicros;
        copy.reportNumber = event.reportNumber;
        return held;
    }

    private Name nameOf(EventReader event) {
        return seat.server().memory.name(event.action.account, event.action.instrument, event.action.refId);
    }
}
