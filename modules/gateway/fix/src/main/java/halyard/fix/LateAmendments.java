package halyard.fix;

import halyard.events.EventReader;
import halyard.gateway.core.Name;
import halyard.orders.Outcome;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The refusal of an amendment that found no open order doesn't say how that order ended, or whether there was one. If
 * the session has not seen its end, the refusal waits until the venue has said. No later report can be about that order.
 */
final class LateAmendments {
    /** Past this, the session's stream of reports waits too. */
    private static final int MAX_WAITING = 16_384;

    private final Memory memory;
    private final Orders orders;
    private final Marks marks;
    private final OrderQueries queries;
    private int waiting;

    LateAmendments(Seat seat, Orders orders, Marks marks, OrderQueries queries) {
        this.marks = marks;
        memory = seat.server().memory;
        this.orders = orders;
        this.queries = queries;
    }

    boolean isFull() {
        return waiting >= MAX_WAITING;
    }

    boolean lacksItsOrder(EventReader event) {
        if (event.result.outcome != Outcome.REFUSED_NO_OPEN_ORDER) {
            return false;
        }
        Order known = orders.anyNamed(nameOf(event));
        return known == null || known.open > 0;
    }

    /** {@code report} gets a copy of the event, and its order if there was one. */
    void add(EventReader event, BiConsumer<EventReader, @Nullable Order> report) {
        var copy = new EventReader();
        copy.action.set(event.action);
        copy.result.outcome = event.result.outcome;
        copy.result.sequence = event.result.sequence;
        copy.position = event.position;
        copy.epoch = event.epoch;
        copy.timeMicros = event.timeMicros;
        copy.reportNumber = event.reportNumber;
        Name name = nameOf(copy);
        Progress shard = marks.of(name.instrument);
        shard.onOwed(copy.position);
        waiting++;
        queries.ask(name, () -> true, (status, state) -> {
            waiting--;
            shard.onPaid(copy.position);
            report.accept(copy, state.orderId == 0 ? null : Order.asQueried(name, state.side, status, state, 0));
        });
    }

    private Name nameOf(EventReader event) {
        return memory.name(event.action.account, event.action.instrument, event.action.refId);
    }
}
