package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.RejectCause;

/** Asks for the position that an answer must reach, so as to reflect all that was acked before now. */
public final class FreshQuery extends Query {
    private final Caller caller;
    private final Replicas replicas;
    private final Freshness listener;

    private FreshQuery(Caller caller, Replicas replicas, Freshness listener) {
        super(caller);
        this.caller = caller;
        this.replicas = replicas;
        this.listener = listener;
    }

    /** The listener may hear a failure during this call, and hears nothing once the session has ended. */
    public static void start(Caller caller, Queries shard, long answerByNs, Freshness listener) {
        shard.start(new FreshQuery(caller, shard.replicas, listener), answerByNs);
    }

    @Override
    public int firm() {
        return listener.payer(caller.firmId());
    }

    /** An answer from before its session's reports start would leave a gap between the two. */
    @Override
    public boolean isReady() {
        return !caller.is(Caller.HELD);
    }

    @Override
    public void ask(ReplicaRequests replica, long id) {
        replica.queryFresh(id);
    }

    @Override
    public void onFresh(long position) {
        finish();
        listener.onConfirmed(position);
    }

    @Override
    public void onFailed(RejectCause cause) {
        finish();
        // A replica doesn't say why it failed. Without a primary in reach, load is not the likely cause.
        boolean cutOff = cause == RejectCause.OVERLOAD && replicas.primary() == null;
        listener.onUnconfirmed(cutOff ? replicas.absenceCause() : cause, replicas.trySite());
    }
}
