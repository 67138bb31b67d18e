package halyard.gateway.queries;

import halyard.gateway.base.Position;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** A session's question about one account in one instrument. It is asked once a fresh position is known. */
abstract class AccountQuery extends Query implements Freshness {
    final Asker asker;
    final Queries shard;
    final long request;
    final int account;
    final int instrument;

    AccountQuery(Asker asker, Queries shard, long request, int account, int instrument) {
        super(asker.caller);
        this.asker = asker;
        this.shard = shard;
        this.request = request;
        this.account = account;
        this.instrument = instrument;
    }

    /** With {@link Position#NONE}, it first asks the shard for a fresh one. */
    void start(long from, long busyNs) {
        answerByNs = busyNs;
        if (from == Position.NONE) {
            FreshQuery.start(asker.caller, shard, answerByNs, this);
        } else {
            onConfirmed(from);
        }
    }

    @Override
    public void onConfirmed(long position) {
        freshPosition = position;
        shard.start(this, answerByNs);
    }

    @Override
    public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
        asker.reject(request, cause, trySite);
    }

    @Override
    public void onFailed(RejectCause cause) {
        finish();
        onUnconfirmed(cause, null);
    }
}
