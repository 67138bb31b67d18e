package halyard.gateway.queries;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Permissions;
import halyard.gateway.uplink.BustLookup;
import halyard.orders.AccountRanges;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.shardprotocol.Naming;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts one session's queries, within its permissions and its share of the places. */
public final class SessionQueries {
    private final Context context;
    private final ByShard<Queries> allShards;
    private final Asker asker;
    private final Permissions permissions;

    public SessionQueries(Context context, ByShard<Queries> shards, Asker asker, Permissions permissions) {
        this.context = context;
        this.asker = asker;
        this.permissions = permissions;
        allShards = shards;
    }

    public boolean areUnderWay() {
        return asker.isWaiting() || permissions.isChecking();
    }

    public void order(long request, int account, int instrument, ClientId id, Deadline deadline) {
        order(request, account, instrument, id, null, null, Position.NONE, deadline);
    }

    /** The same with no trip to a second site, unless {@code from} is {@link Position#NONE}: it is true there or later. */
    public void order(long request, int account, int instrument, ClientId id, @Nullable BustLookup bust, long from) {
        order(
                request,
                account,
                instrument,
                id,
                bust,
                null,
                from,
                Deadline.from(context.loop().nanoTime()));
    }

    /** Asks about the order that a text client's request means. The answer has its first ID. */
    public void order(long request, int account, int instrument, Naming naming, Deadline deadline) {
        order(request, account, instrument, naming.reference, null, naming, Position.NONE, deadline);
    }

    private void order(
            long request,
            int account,
            int instrument,
            ClientId id,
            @Nullable BustLookup bust,
            @Nullable Naming naming,
            long from,
            Deadline deadline) {
        if (id.isEmpty()) {
            asker.caller.invalid(request, "the client ID must be 1 to 36 printable ASCII characters");
        } else if (permissions.admitReading(request)
                // A session hears of its own orders' busts, even if its firm has lost the account.
                && (bust != null || permissions.admitAccount(request, account, deadline))
                && permissions.admitInstrument(request, instrument, deadline)
                && asker.admit(request, allShards.withInstrument(instrument))) {
            new StatusQuery(
                            asker,
                            allShards.withInstrument(instrument),
                            request,
                            account,
                            instrument,
                            id.copy(),
                            naming)
                    .forBust(bust)
                    .start(from, context.answerByNs(deadline));
        }
    }

    /** Account 0 means all of the firm's, and instrument 0 all instruments. */
    public void openOrders(long request, int account, int instrument, Deadline deadline) {
        boolean isOfSession = account == AccountRanges.OWN_SESSION;
        boolean isOfAccount = account != 0 && !isOfSession;
        if (!permissions.admitReading(request)
                || (isOfAccount && !permissions.admitAccount(request, account, deadline))
                || (instrument != 0 && !permissions.admitInstrument(request, instrument, deadline))) {
            return;
        }
        List<Queries> shards = allShards.concerning(instrument);
        int[] instruments = instrument == 0 ? new int[0] : new int[] {instrument};
        AccountRanges accounts = isOfAccount
                ? AccountRanges.of(account, account)
                : permissions.login.firm().accounts();
        View.Scope scope = isOfSession
                ? View.Scope.ofSession(asker.caller.key)
                : new View.Scope(accounts.lowest(), accounts.highest(), instruments);
        if (asker.admit(request, shards.get(0))) {
            new OpenOrdersQuery(asker, request, accounts, scope, shards).start(context.answerByNs(deadline));
        }
    }

    /** Finds the position after which the shard's stamps reach a time. It is no later than a {@link #fresh} one. */
    public void findTime(int shard, long timeMicros, long answerByNs, Freshness listener) {
        fresh(
                shard,
                answerByNs,
                new TimeQuery(asker.caller, allShards.get(shard), timeMicros, context.busyNsAt(answerByNs), listener));
    }

    /** For answers that are made from the feed. The listener may hear a failure during this call. */
    public void fresh(int shard, long answerByNs, Freshness listener) {
        if (allShards.get(shard).admits(listener.payer(asker.caller.firmId()))) {
            FreshQuery.start(asker.caller, allShards.get(shard), context.busyNsAt(answerByNs), listener);
        } else {
            listener.onUnconfirmed(RejectCause.OVERLOAD, null);
        }
    }
}
