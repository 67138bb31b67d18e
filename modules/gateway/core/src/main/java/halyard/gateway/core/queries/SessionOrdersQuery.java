package halyard.gateway.core.queries;

import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.orders.ByteReader;
import halyard.orders.OpenOrder;
import halyard.orders.RejectCause;
import java.util.function.Consumer;

/** Reads one shard's open orders of a session, for its adapter. It tries until it has them, so an order may come twice. */
public final class SessionOrdersQuery extends View {
    private final Session session;
    private final Consumer<OpenOrder> onOrder;
    private final Runnable onEnd;

    private SessionOrdersQuery(Session session, long from, Consumer<OpenOrder> onOrder, Runnable onEnd) {
        super(Scope.ofSession(session.key));
        this.session = session;
        this.onOrder = onOrder;
        this.onEnd = onEnd;
        freshPosition = from;
    }

    /** It takes no answer from before position {@code from}. */
    public static void start(Session session, Shard shard, long from, Consumer<OpenOrder> onOrder, Runnable onEnd) {
        shard.queries.start(new SessionOrdersQuery(session, from, onOrder, onEnd));
    }

    @Override
    public int firm() {
        return session.firmId();
    }

    @Override
    public boolean isAbandoned() {
        return !session.isOpen();
    }

    @Override
    public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
        var order = new OpenOrder();
        while (orders.hasMore()) {
            order.read(orders);
            onOrder.accept(order);
        }
        if (last) {
            onEnd.run();
        }
    }

    @Override
    public void onFailed(RejectCause cause) {
        retryLater();
    }
}
