package halyard.gateway.queries;

import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.RejectCause;

/** Asks for the position that an answer must reach, so as to reflect all that was acked before now. */
final class FreshQuery extends Query {
    private final Session session;
    private final Replicas replicas;
    private final Freshness listener;

    private FreshQuery(Session session, Replicas replicas, Freshness listener) {
        this.session = session;
        this.replicas = replicas;
        this.listener = listener;
    }

    /** The listener may hear a failure during this call, and hears nothing once the session has ended. */
    static void start(Session session, Shard shard, long answerByNs, Freshness listener) {
        shard.queries.start(new FreshQuery(session, shard.replicas, listener), answerByNs);
    }

    @Override
    public boolean isPatient() {
        return false;
    }

    @Override
    public int firm() {
        return listener.payer(session);
    }

    /** An answer from before its session's reports start would leave a gap between the two. */
    @Override
    public boolean isReady() {
        return !session.start.isHeld();
    }

    @Override
    public boolean isAbandoned() {
        return !session.isOpen();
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
