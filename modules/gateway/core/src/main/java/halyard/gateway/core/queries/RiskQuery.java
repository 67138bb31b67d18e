package halyard.gateway.core.queries;

import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.AccountRisk;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks where an account stands in an instrument, once a fresh position is known. */
final class RiskQuery extends Query implements Freshness {
    private final Session session;
    private final Shard shard;
    private final long request;
    private final int account;
    private final int instrument;
    private final Consumer<AccountRisk> listener;

    RiskQuery(Session session, Shard shard, long request, int account, int instrument, Consumer<AccountRisk> listener) {
        this.session = session;
        this.shard = shard;
        this.request = request;
        this.account = account;
        this.instrument = instrument;
        this.listener = listener;
    }

    void start(long busyNs) {
        answerByNs = busyNs;
        FreshQuery.start(session, shard, answerByNs, this);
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
    public void ask(ReplicaRequests to, long id) {
        to.queryRisk(id, firm(), account, instrument);
    }

    @Override
    public void onRisk(AccountRisk risk) {
        finish();
        session.pendingQueries--;
        listener.accept(risk);
    }

    @Override
    public void onFailed(RejectCause cause) {
        finish();
        onUnconfirmed(cause, null);
    }
}
