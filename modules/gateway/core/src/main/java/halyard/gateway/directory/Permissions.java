package halyard.gateway.directory;

import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.Action;
import halyard.orders.Directory;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.venue.Firm;
import org.jspecify.annotations.Nullable;

/** Which accounts and instruments one session may name. A request that isn't admitted has been answered. */
public final class Permissions {
    public static final String NOT_LISTED = "there is no such instrument";
    private static final String NOT_OWNED = "the account is not the firm's";

    private final GatewayCore core;
    private final Session session;
    private final Firm firm;
    /** Every copy of the directory that has come this far gives the firm the login's accounts. */
    private final int loginNumber;

    public Permissions(GatewayCore core, Session session, Firm firm) {
        this.core = core;
        this.session = session;
        this.firm = firm;
        loginNumber = core.logins().number();
    }

    public boolean admitAction(long request, Action action) {
        if (!admitAccount(request, action.account) || !admitInstrument(request, action.instrument)) {
            return false;
        }
        // Its mass cancels go by its own copy, so they would miss an order on an account that the copy lacks.
        Shard shard = core.shardOf(action.instrument);
        Directory copy = shard.rules.directory();
        if (copy.number() < loginNumber && !copy.accountsOf(firm.id()).contains(action.account)) {
            session.reject(request, shard.replicas.absenceCause(), null);
            return false;
        }
        return true;
    }

    /** Whether the shard has heard of the last change to the firm's accounts, by which it judges a mass cancel. */
    public boolean areKnownTo(ShardRules shard) {
        Directory copy = shard.directory();
        return copy.number() >= loginNumber || copy.accountsOf(firm.id()).equals(firm.accounts());
    }

    /** For a query of the firm's orders. */
    public boolean admitReading(long request) {
        return admitUnless(session.login.barToReading(), request);
    }

    public boolean admitAccount(long request, int account) {
        if (firm.owns(account)) {
            return true;
        }
        if (core.belongsTo(firm, account)) {
            session.reject(request, RejectCause.UNREACHABLE, null);
        } else {
            session.client.onInvalid(request, NOT_OWNED);
        }
        return false;
    }

    public boolean admitInstrument(long request, int instrument) {
        if (core.isListed(instrument)) {
            return true;
        }
        if (core.mayBeListed(instrument)) {
            session.reject(request, core.shardOf(instrument).replicas.absenceCause(), null);
        } else {
            session.client.onInvalid(request, NOT_LISTED);
        }
        return false;
    }

    public boolean admitMassCancel(long request, MassCancel cancel) {
        return admitUnless(session.login.barToTrading(), request)
                && (!cancel.scope().targetsAnAccount() || admitAccount(request, cancel.target()))
                && (cancel.instrument() == 0 || admitInstrument(request, cancel.instrument()));
    }

    private boolean admitUnless(@Nullable String bar, long request) {
        if (bar != null) {
            session.client.onInvalid(request, bar);
        }
        return bar == null;
    }
}
