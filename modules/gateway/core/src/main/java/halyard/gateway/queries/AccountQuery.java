package halyard.gateway.queries;

import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** A session's question about one account in one instrument. It is asked once a fresh position is known. */
abstract class AccountQuery extends Query implements Freshness {
    final Session session;
    final Shard shard;
    final long request;
    final int account;
    final int instrument;

    AccountQuery(Session session, Shard shard, long request, int account, int instrument) {
        this.session = session;
        this.shard = shard;
        this.request = request;
        this.account = account;
        this.instrument = instrument;
    }

    /** With {@link Session#NO_POSITION}, it first asks the shard for a fresh one. */
    void start(long from, long busyNs) {
        answerByNs = busyNs;
        if (from == Session.NO_POSITION) {
            FreshQuery.start(session, shard, answerByNs, this);
        } else {
            onConfirmed(from);
        }
    }

    @Override
    public void onConfirmed(long position) {
        freshPosition = position;
        shard.queries.start(this, answerByNs);
    }

    @Override
    public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
        session.pendingQueries--;
        session.reject(request, cause, trySite);
    }

    @Override
    public boolean isPatient() {
        return false;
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
    public void onFailed(RejectCause cause) {
        finish();
        onUnconfirmed(cause, null);
    }
}
