package halyard.gateway.core;

import halyard.orders.AccessHistory;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts one session's queries, within its permissions and its share of the places. */
final class SessionQueries {
    private final GatewayCore core;
    private final Session session;
    private final Permissions permissions;

    SessionQueries(GatewayCore core, Session session, Permissions permissions) {
        this.core = core;
        this.session = session;
        this.permissions = permissions;
    }

    void order(long request, int account, int instrument, ClientId id, long from) {
        if (id.isEmpty()) {
            session.client.onInvalid(request, "the client ID must be 1 to 36 printable ASCII characters");
        } else if (permissions.admitAccount(request, account)
                && permissions.admitInstrument(request, instrument)
                && admit(request, core.shardOf(instrument))) {
            new StatusQuery(session, core.shardOf(instrument), request, account, instrument, id.copy()).start(from);
        }
    }

    void openOrders(long request, int account, int instrument) {
        if (!(account == 0 ? permissions.admitFirm(request) : permissions.admitAccount(request, account))
                || (instrument != 0 && !permissions.admitInstrument(request, instrument))) {
            return;
        }
        List<Shard> shards = core.shardsOf(instrument);
        int[] instruments = instrument == 0 ? new int[0] : new int[] {instrument};
        Supplier<AccessHistory.Range> accounts = () -> account != 0
                ? new AccessHistory.Range(account, account)
                : shards.stream()
                        .map(shard -> core.accountsOf(session.login.firm(), shard))
                        .reduce(AccessHistory.Range::spanning)
                        .orElseThrow();
        if (admit(request, shards.get(0))) {
            new OpenOrdersQuery(session, request, accounts, instruments, shards).start();
        }
    }

    void tradingStatus(int instrument, StatusListener listener, @Nullable StatusWatch watch) {
        List<Shard> shards = core.shardsOf(instrument);
        if (hasRoom(shards.get(0))) {
            new TradingStatusQuery(session, core.instruments(), instrument, shards, listener, watch).start();
        } else {
            listener.onFailed(RejectCause.OVERLOAD, null);
        }
    }

    void fresh(Shard shard, Freshness listener) {
        if (shard.queries.admits(session.firmId())) {
            FreshQuery.start(session, shard, listener);
        } else {
            listener.onUnconfirmed(RejectCause.OVERLOAD, null);
        }
    }

    private boolean hasRoom(Shard shard) {
        return session.pendingQueries < core.context.settings().queries() / 16
                && shard.queries.admits(session.firmId());
    }

    private boolean admit(long request, Shard shard) {
        if (!hasRoom(shard)) {
            session.reject(request, RejectCause.OVERLOAD, null);
            return false;
        }
        session.pendingQueries++;
        return true;
    }
}
