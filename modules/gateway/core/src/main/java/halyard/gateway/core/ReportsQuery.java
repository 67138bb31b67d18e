package halyard.gateway.core;

import halyard.orders.RejectCause;
import java.util.function.LongConsumer;

/** Asks how much of a shard's history holds none of a session's reports. What is matched is final, so any replica's word will do. */
final class ReportsQuery extends Query {
    private final Session session;
    private final LongConsumer listener;

    ReportsQuery(Session session, LongConsumer listener) {
        this.session = session;
        this.listener = listener;
    }

    @Override
    int firm() {
        return session.firmId();
    }

    @Override
    boolean isAbandoned() {
        return !session.isOpen();
    }

    @Override
    void ask(ReplicaRequests replica, long id) {
        replica.queryReports(id, session.key);
    }

    @Override
    void onNoReports(long position) {
        finish();
        listener.accept(position);
    }

    @Override
    void onFailed(RejectCause cause) {
        retryLater();
    }
}
