package halyard.gateway.queries;

import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.AccountRisk;
import java.util.function.Consumer;

/** Asks where an account stands in an instrument, once a fresh position is known. */
final class RiskQuery extends AccountQuery {
    private final Consumer<AccountRisk> listener;

    RiskQuery(Asker asker, Queries shard, long request, int account, int instrument, Consumer<AccountRisk> listener) {
        super(asker, shard, request, account, instrument);
        this.listener = listener;
    }

    @Override
    public void ask(ReplicaRequests to, long id) {
        to.queryRisk(id, firm(), account, instrument);
    }

    @Override
    public void onRisk(AccountRisk risk) {
        finish();
        asker.onAnswered();
        listener.accept(risk);
    }
}
