package halyard.gateway.core;

import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.venue.Firm;

/** Which accounts and instruments one session may name. A request that isn't admitted has been answered. */
final class Permissions {
    static final String NOT_LISTED = "there is no such instrument";
    private static final String NOT_OWNED = "the account is not the firm's";

    private final GatewayCore core;
    private final Session session;
    private final Firm firm;
    private boolean firmConfirmed;
    private boolean idConfirmed;

    Permissions(GatewayCore core, Session session, Firm firm) {
        this.core = core;
        this.session = session;
        this.firm = firm;
    }

    boolean admitAccount(long request, int account) {
        if (firm.owns(account)) {
            return admitFirm(request);
        }
        if (core.belongsTo(firm, account)) {
            session.reject(request, RejectCause.UNREACHABLE, null);
        } else {
            session.client.onInvalid(request, NOT_OWNED);
        }
        return false;
    }

    /** The venue file's word on a firm's accounts counts only once a journal has it. */
    boolean admitFirm(long request) {
        firmConfirmed = firmConfirmed || core.confirms(firm);
        if (!firmConfirmed) {
            session.reject(request, core.absenceCause(0), null);
        }
        return firmConfirmed;
    }

    /** Whether the firm's ID may be taken for its own. Reports, guards, notes and mass cancels go by that alone. */
    boolean ownsItsId() {
        idConfirmed = idConfirmed || core.seeding.names(firm);
        return idConfirmed || !core.seeding.hasHeardOfASeed();
    }

    boolean admitInstrument(long request, int instrument) {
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

    boolean admitMassCancel(long request, MassCancel cancel) {
        if (!ownsItsId()) {
            session.reject(request, core.absenceCause(0), null);
            return false;
        }
        return (cancel.scope() != MassCancel.Scope.ACCOUNT || admitAccount(request, cancel.target()))
                && (cancel.instrument() == 0 || admitInstrument(request, cancel.instrument()));
    }

    /** The orders of accounts that the firm has lost must rest. */
    MassCancel narrowed(MassCancel cancel) {
        return core.hasAllItsAccounts(firm) ? cancel : cancel.within(firm.firstAccount(), firm.lastAccount());
    }
}
