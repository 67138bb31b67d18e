package halyard.gateway.queries;

import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Permissions;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.AccountRisk;
import halyard.orders.ClientId;
import halyard.orders.FirmRequest;
import halyard.orders.RiskChange;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's changes to its firm's risk controls, and its questions about them. A request that fails is answered through the session's
 * client, perhaps during the call. No answer comes once the session has ended.
 */
public record RiskRequests(GatewayCore core, Session session) {
    /** Hears that a change is final on every shard that it concerns. */
    public interface Confirmation {
        /** In a repeat they all had it already, so nothing was changed now */
        void onChanged(boolean repeat);
    }

    /** Sending it again with the same ID is always safe. With the same tag, that is no repeat. Session 0 may send it too. */
    public void change(
            long request, ClientId id, long attemptTag, RiskChange change, Deadline deadline, Confirmation listener) {
        String problem = problemOf(id, change);
        if (problem != null) {
            session.client.onInvalid(request, problem);
        } else if ((change.account() == RiskChange.EVERY || session.permissions.admitAccount(request, change.account()))
                && (change.instrument() == RiskChange.EVERY
                        || session.permissions.admitInstrument(request, change.instrument()))) {
            List<Shard> shards = core.shardsOf(change.instrument());
            if (admit(request, shards.get(0))) {
                var asked =
                        new FirmRequest(session.firmId(), id.copy(), change.toControl(session.firmId()), attemptTag);
                new RiskChangeCall(session, request, asked, shards, core.context.answerByNs(deadline), listener)
                        .start();
            }
        }
    }

    /** The answer reflects all that was acked before the call. */
    public void read(long request, int account, int instrument, Deadline deadline, Consumer<AccountRisk> listener) {
        Permissions permissions = session.permissions;
        if (permissions.admitReading(request)
                && permissions.admitAccount(request, account)
                && permissions.admitInstrument(request, instrument)
                && admit(request, core.shardOf(instrument))) {
            new RiskQuery(session, core.shardOf(instrument), request, account, instrument, listener)
                    .start(Session.NO_POSITION, core.context.answerByNs(deadline));
        }
    }

    private @Nullable String problemOf(ClientId id, RiskChange change) {
        if (!session.login.role().trades()) {
            return "a " + session.login.role() + " key can't change risk controls";
        }
        return id.isEmpty() ? "the client ID must be 1 to 36 printable ASCII characters" : change.problem();
    }

    private boolean admit(long request, Shard shard) {
        return new SessionQueries(core, session, session.permissions).admit(request, shard);
    }
}
