package halyard.gateway.queries;

import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Permissions;
import halyard.gateway.reports.StatusWatch;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.BustLookup;
import halyard.orders.AccountRanges;
import halyard.orders.ClientId;
import halyard.orders.Generation;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts one session's queries, within its permissions and its share of the places. */
public final class SessionQueries {
    private final GatewayCore core;
    private final Session session;
    private final Permissions permissions;

    public SessionQueries(GatewayCore core, Session session, Permissions permissions) {
        this.core = core;
        this.session = session;
        this.permissions = permissions;
    }

    public void order(
            long request,
            int account,
            int instrument,
            ClientId id,
            @Nullable BustLookup bust,
            @Nullable Naming naming,
            long from,
            Deadline deadline) {
        if (id.isEmpty()) {
            session.client.onInvalid(request, "the client ID must be 1 to 36 printable ASCII characters");
        } else if (permissions.admitReading(request)
                // A session hears of its own orders' busts, even if its firm has lost the account.
                && (bust != null || permissions.admitAccount(request, account))
                && permissions.admitInstrument(request, instrument)
                && admit(request, core.shardOf(instrument))) {
            new StatusQuery(session, core.shardOf(instrument), request, account, instrument, id.copy(), naming)
                    .forBust(bust)
                    .start(from, core.context.answerByNs(deadline));
        }
    }

    public void openOrders(long request, int account, int instrument, Deadline deadline) {
        boolean isOfSession = account == AccountRanges.OWN_SESSION;
        boolean isOfAccount = account != 0 && !isOfSession;
        if (!permissions.admitReading(request)
                || (isOfAccount && !permissions.admitAccount(request, account))
                || (instrument != 0 && !permissions.admitInstrument(request, instrument))) {
            return;
        }
        List<Shard> shards = core.shardsOf(instrument);
        int[] instruments = instrument == 0 ? new int[0] : new int[] {instrument};
        AccountRanges accounts = isOfAccount
                ? AccountRanges.of(account, account)
                : session.login.firm().accounts();
        View.Scope scope = isOfSession
                ? View.Scope.ofSession(session.key)
                : new View.Scope(accounts.lowest(), accounts.highest(), instruments);
        if (admit(request, shards.get(0))) {
            new OpenOrdersQuery(session, request, accounts, scope, shards).start(core.context.answerByNs(deadline));
        }
    }

    public void tradingStatus(int instrument, long answerByNs, StatusListener listener, @Nullable StatusWatch watch) {
        List<Shard> shards = core.shardsOf(instrument);
        if (hasRoom(shards.get(0))) {
            new TradingStatusQuery(session, core.instruments(), instrument, shards, listener, watch)
                    .start(core.context.busyNsAt(answerByNs));
        } else {
            listener.onFailed(RejectCause.OVERLOAD, null);
        }
    }

    public void fresh(Shard shard, long answerByNs, Freshness listener) {
        if (shard.queries.admits(listener.payer(session))) {
            FreshQuery.start(session, shard, core.context.busyNsAt(answerByNs), listener);
        } else {
            listener.onUnconfirmed(RejectCause.OVERLOAD, null);
        }
    }

    public void barrier(long request, int shard, Deadline deadline) {
        if (shard < 0 || shard >= core.shards.length) {
            session.client.onInvalid(request, "the shard must be 0 to " + (core.shards.length - 1));
        } else if (session.tenure.generation() == Generation.NONE) {
            session.client.onInvalid(
                    request, "a barrier needs its connection's generation, and a sharer or session 0 has none");
        } else if (admit(request, core.shards[shard])) {
            core.shards[shard].barriers.start(session, request, core.context.answerByNs(deadline));
        }
    }

    private boolean hasRoom(Shard shard) {
        return session.pendingQueries < core.context.settings().queries() / 16
                && shard.queries.admits(session.firmId());
    }

    boolean admit(long request, Shard shard) {
        if (!hasRoom(shard)) {
            session.reject(request, RejectCause.OVERLOAD, null);
            return false;
        }
        session.pendingQueries++;
        return true;
    }
}
