package halyard.fix.reports;

import halyard.fix.session.SessionContext;
import halyard.gateway.orders.Name;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.BustLookup;
import halyard.orders.Action;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.shardprotocol.Naming;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks the venue about orders that the session's reports have not shown, until it answers. The numbers are negative,
 * which tells their answers from those to the client's requests.
 */
public final class OrderQueries {
    private static final long RETRY_NS = 20_000_000;
    /** The core takes no more of one session, and the client's own need room. */
    private static final int MAX_ASKED = 256;

    private record Query(LongConsumer asking, BooleanSupplier isWanted, BiConsumer<OrderStatus, OpenOrder> listener) {}

    private final SessionContext context;
    private final Session session;
    private final ArrayDeque<Query> unasked = new ArrayDeque<>();
    private final Long2ObjectHashMap<Query> asked = new Long2ObjectHashMap<>();
    private long lastNumber;
    private long retryNs = Long.MIN_VALUE;

    public OrderQueries(SessionContext context, Session session) {
        this.context = context;
        this.session = session;
    }

    public static boolean owns(long number) {
        return number < 0;
    }

    /** It may be called from inside the core. The caller bounds how many wait. See {@link Session#queryOrder} for {@code from}. */
    public void ask(
            Name order,
            @Nullable BustLookup bust,
            long from,
            BooleanSupplier isWanted,
            BiConsumer<OrderStatus, OpenOrder> listener) {
        add(new Query(
                number -> session.queries.order(number, order.account, order.instrument, order.id, bust, from),
                isWanted,
                listener));
    }

    /** The same for the order that a request means, in an action's account and instrument. The state has its first ID. */
    public void ask(
            Action scope, Naming naming, BooleanSupplier isWanted, BiConsumer<OrderStatus, OpenOrder> listener) {
        add(new Query(
                number -> session.queries.order(
                        number, scope.account, scope.instrument, naming, session.deadlineFromNow()),
                isWanted,
                listener));
    }

    /** Returns whether any are still to be asked. */
    public boolean advance() {
        while (!unasked.isEmpty() && asked.size() < MAX_ASKED && context.core().awakeNs() >= retryNs) {
            Query query = unasked.remove();
            if (query.isWanted.getAsBoolean()) {
                asked.put(--lastNumber, query);
                query.asking.accept(lastNumber);
            }
        }
        return !unasked.isEmpty();
    }

    public void onAnswer(long number, OrderStatus status, OpenOrder state) {
        Query query = asked.remove(number);
        if (query != null) {
            query.listener.accept(status, state);
            context.stir().run();
        }
    }

    public void onFailed(long number) {
        Query query = asked.remove(number);
        if (query != null) {
            retryNs = context.core().awakeNs() + RETRY_NS;
            add(query);
        }
    }

    private void add(Query query) {
        unasked.add(query);
        context.stir().run();
    }
}
