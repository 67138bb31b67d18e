package halyard.gateway.core.streams;

import halyard.gateway.core.queries.Query;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import java.util.function.LongConsumer;

/** Asks how much of a shard's history holds none of a session's reports. What is matched is final, so any replica's word will do. */
public final class ReportsQuery extends Query {
    private final Session session;
    private final LongConsumer listener;

    public ReportsQuery(Session session, LongConsumer listener) {
        this.session = session;
        this.listener = listener;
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
    public void ask(ReplicaRequests replica, long id) {
        replica.queryReports(id, session.key);
    }

    @Override
    public void onNoReports(long position) {
        finish();
        listener.accept(position);
    }

    @Override
    public void onFailed(RejectCause cause) {
        retryLater();
    }
}
