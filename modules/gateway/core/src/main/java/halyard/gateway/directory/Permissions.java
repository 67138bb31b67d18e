package halyard.gateway.directory;

import halyard.gateway.base.Caller;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.venue.Firm;

/** Which accounts and instruments one session may name. A request that isn't admitted has been answered. */
public final class Permissions {
    public static final String NOT_LISTED = "there is no such instrument";
    private static final String NOT_OWNED = "the account is not the firm's";

    public final Login login;

    private final DirectoryCopies directory;
    private final Caller caller;
    private final Firm firm;
    /** Every copy of the directory that has come this far gives the firm the login's accounts. */
    private final int loginNumber;

    public Permissions(DirectoryCopies directory, Caller caller, Login login) {
        this.directory = directory;
        this.caller = caller;
        this.login = login;
        firm = login.firm();
        loginNumber = directory.logins.number();
    }

    public boolean admitAction(long request, Action action) {
        if (!admitAccount(request, action.account) || !admitInstrument(request, action.instrument)) {
            return false;
        }
        // Its mass cancels go by its own copy, so they would miss an order on an account that the copy lacks.
        ShardRules shard = directory.shards.withInstrument(action.instrument);
        if (!areCurrentOn(shard) && !shard.directory().accountsOf(firm.id()).contains(action.account)) {
            caller.reject(request, shard.replicas.absenceCause(), null);
            return false;
        }
        return true;
    }

    /** Whether the shard's copy of the directory has come as far as the login. It then stays so. */
    public boolean areCurrentOn(ShardRules shard) {
        return shard.directory().number() >= loginNumber;
    }

    /** Whether the shard has heard of the last change to the firm's accounts, by which it judges a mass cancel. */
    public boolean areKnownTo(ShardRules shard) {
        return areCurrentOn(shard) || shard.directory().accountsOf(firm.id()).equals(firm.accounts());
    }

    /** For a query of the firm's orders. */
    public boolean admitReading(long request) {
        return caller.admitUnless(request, login.barToReading());
    }

    public boolean admitAccount(long request, int account) {
        if (firm.owns(account)) {
            return true;
        }
        if (directory.mayBeOf(firm, account)) {
            caller.reject(request, RejectCause.UNREACHABLE, null);
        } else {
            caller.invalid(request, NOT_OWNED);
        }
        return false;
    }

    public boolean admitInstrument(long request, int instrument) {
        if (directory.instruments.has(instrument)) {
            return true;
        }
        if (directory.mayBeListed(instrument)) {
            caller.reject(
                    request,
                    directory.shards.withInstrument(instrument).replicas.absenceCause(),
                    null);
        } else {
            caller.invalid(request, NOT_LISTED);
        }
        return false;
    }

    public boolean admitMassCancel(long request, MassCancel cancel) {
        return caller.admitUnless(request, login.barToTrading())
                && (!cancel.scope().targetsAnAccount() || admitAccount(request, cancel.target()))
                && (cancel.instrument() == 0 || admitInstrument(request, cancel.instrument()));
    }
}
