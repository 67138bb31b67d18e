package halyard.gateway.queries;

import halyard.events.EventBlock;
import halyard.gateway.base.Caller;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Asks where a shard's stamps reach a time. It follows a fresh position, since a replica that lags would stop short. */
final class TimeQuery extends Query implements Freshness {
    private final Queries shard;
    private final long timeMicros;
    private final long dueByNs;
    private final Freshness listener;

    TimeQuery(Caller caller, Queries shard, long timeMicros, long dueByNs, Freshness listener) {
        super(caller);
        this.shard = shard;
        this.timeMicros = timeMicros;
        this.dueByNs = dueByNs;
        this.listener = listener;
    }

    @Override
    public void onConfirmed(long position) {
        freshPosition = position;
        shard.start(this, dueByNs);
    }

    @Override
    public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
        listener.onUnconfirmed(cause, trySite);
    }

    @Override
    public void ask(ReplicaRequests replica, long id) {
        replica.findTime(id, timeMicros, freshPosition);
    }

    @Override
    public void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
        finish();
        boolean isEarlier = first < end && EventBlock.timeMicros(buffer, first) < timeMicros;
        listener.onConfirmed(isEarlier ? Math.min(EventBlock.lastCompletePosition(buffer, first), freshPosition) : 0);
    }

    @Override
    public void onFailed(RejectCause cause) {
        finish();
        listener.onUnconfirmed(RejectCause.UNREACHABLE, null);
    }
}
