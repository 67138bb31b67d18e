package halyard.gateway.queries;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Context;
import halyard.gateway.base.Deadline;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Permissions;
import halyard.orders.AccountRisk;
import halyard.orders.ClientId;
import halyard.orders.FirmRequest;
import halyard.orders.RiskChange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's changes to its firm's risk controls, and its questions about them. A request that fails is answered through the session's
 * client, perhaps during the call. No answer comes once the session has ended.
 */
public final class RiskRequests {
    public final Caller caller;

    private final Context context;
    private final ByShard<Queries> allShards;
    private final Asker asker;
    private final Permissions permissions;
    private final ArrayDeque<RiskChangeCall> unsent = new ArrayDeque<>(1);

    public RiskRequests(Context context, ByShard<Queries> shards, Asker asker, Permissions permissions) {
        this.context = context;
        this.asker = asker;
        this.permissions = permissions;
        allShards = shards;
        caller = asker.caller;
    }

    /** Sending it again with the same ID is always safe. With the same tag, that is no repeat. Session 0 may send it too. */
    public void change(
            long request,
            ClientId id,
            long attemptTag,
            RiskChange change,
            Deadline deadline,
            RiskChangeCall.Confirmation listener) {
        if (caller.admitUnless(request, problemOf(id, change))
                && (change.account() == RiskChange.EVERY
                        || permissions.admitAccount(request, change.account(), deadline))
                && (change.instrument() == RiskChange.EVERY
                        || permissions.admitInstrument(request, change.instrument(), deadline))) {
            List<Queries> shards = allShards.concerning(change.instrument());
            if (asker.admit(request, shards.get(0))) {
                var asked = new FirmRequest(caller.firmId(), id.copy(), change.toControl(caller.firmId()), attemptTag);
                new RiskChangeCall(asker, unsent, request, asked, shards, context.answerByNs(deadline), listener)
                        .start();
            }
        }
    }

    /** The answer reflects all that was acked before the call. */
    public void read(long request, int account, int instrument, Deadline deadline, Consumer<AccountRisk> listener) {

        if (permissions.admitReading(request)
                && permissions.admitAccount(request, account, deadline)
                && permissions.admitInstrument(request, instrument, deadline)
                && asker.admit(request, allShards.withInstrument(instrument))) {
            new RiskQuery(asker, allShards.withInstrument(instrument), request, account, instrument, listener)
                    .start(Position.NONE, context.answerByNs(deadline));
        }
    }

    private @Nullable String problemOf(ClientId id, RiskChange change) {
        if (!permissions.login.role().trades()) {
            return "a " + permissions.login.role() + " key can't change risk controls";
        }
        return id.isEmpty() ? "the client ID must be 1 to 36 printable ASCII characters" : change.problem();
    }
}
