package halyard.gateway.core.directory;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.session.Session;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.orders.Setting;
import halyard.venue.Firm;

/** Which accounts and instruments one session may name. A request that isn't admitted has been answered. */
public final class Permissions {
    public static final String NOT_LISTED = "there is no such instrument";
    private static final String NOT_OWNED = "the account is not the firm's";

    private final GatewayCore core;
    private final Session session;
    private final Firm firm;
    private boolean firmConfirmed;
    private boolean idConfirmed;

    public Permissions(GatewayCore core, Session session, Firm firm) {
        this.core = core;
        this.session = session;
        this.firm = firm;
    }

    public boolean admitAccount(long request, int account) {
        if (firm.owns(account)) {
            return admitIf(isConfirmed(account), request);
        }
        if (core.belongsTo(firm, account)) {
            session.reject(request, RejectCause.UNREACHABLE, null);
        } else {
            session.client.onInvalid(request, NOT_OWNED);
        }
        return false;
    }

    /** For what covers all of the firm's accounts, and goes by its ID. */
    public boolean admitFirm(long request) {
        return admitIf(ownsItsId(), request);
    }

    /** Whether the firm's ID may be taken for its own. Reports, guards, notes and mass cancels go by that alone. */
    public boolean ownsItsId() {
        idConfirmed = idConfirmed || core.seeding.names(firm);
        return idConfirmed || core.seeding.awaitsFirstSeed();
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
        return admitFirm(request)
                && (cancel.scope() != MassCancel.Scope.ACCOUNT || admitAccount(request, cancel.target()))
                && (cancel.instrument() == 0 || admitInstrument(request, cancel.instrument()));
    }

    /** The orders of accounts that the firm has lost must rest. */
    public MassCancel narrowed(MassCancel cancel) {
        return core.hasAllItsAccounts(firm) ? cancel : cancel.within(firm.firstAccount(), firm.lastAccount());
    }

    /** The venue file's word on an account counts only once a journal has it. Its others may have to wait for that. */
    private boolean isConfirmed(int account) {
        firmConfirmed = firmConfirmed || core.confirms(firm);
        return firmConfirmed || core.seeding.confirms(new Setting.Accounts(firm.id(), firm.name(), account, account));
    }

    private boolean admitIf(boolean confirmed, long request) {
        if (!confirmed) {
            session.reject(request, core.absenceCause(0), null);
        }
        return confirmed;
    }
}
