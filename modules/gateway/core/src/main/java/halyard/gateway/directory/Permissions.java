package halyard.gateway.directory;

import halyard.gateway.base.Caller;
import halyard.gateway.base.Deadline;
import halyard.orders.Action;
import halyard.orders.MassCancel;
import halyard.orders.RejectCause;
import halyard.venue.Firm;
import java.util.function.Consumer;

/** Which accounts and instruments one session may name. A request that isn't admitted is answered, now or by its deadline. */
public final class Permissions {
    public static final String NOT_LISTED = "there is no such instrument";
    public static final String NOT_OWNED = "the account is not the firm's";

    public final Login login;

    private final DirectoryCopies directory;
    private final FreshNames names;
    private final Caller caller;
    private final Firm firm;
    /** Every copy of the directory that has come this far gives the firm the login's accounts. */
    private final int loginNumber;

    private int checks;

    public Permissions(DirectoryCopies directory, FreshNames names, Caller caller, Login login) {
        this.directory = directory;
        this.names = names;
        this.caller = caller;
        this.login = login;
        firm = login.firm();
        loginNumber = directory.logins.number();
    }

    public boolean admitAction(long request, Action action, boolean resubmission, Deadline deadline) {
        if (!admitAccount(request, action.account, resubmission, deadline)
                || !admitInstrument(request, action.instrument, resubmission, deadline)) {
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

    public boolean admitAccount(long request, int account, Deadline deadline) {
        return admitAccount(request, account, false, deadline);
    }

    private boolean admitAccount(long request, int account, boolean resubmission, Deadline deadline) {
        boolean isOwn = firm.owns(account);
        if (!isOwn) {
            refuse(request, names.ofAccount(firm.id(), account), NOT_OWNED, resubmission, deadline);
        }
        return isOwn;
    }

    public boolean admitInstrument(long request, int instrument, Deadline deadline) {
        return admitInstrument(request, instrument, false, deadline);
    }

    private boolean admitInstrument(long request, int instrument, boolean resubmission, Deadline deadline) {
        boolean isListed = directory.instruments.has(instrument);
        if (!isListed) {
            refuse(request, names.ofInstruments(instrument), NOT_LISTED, resubmission, deadline);
        }
        return isListed;
    }

    /** Answers a request with an invalid if the name is denied, and otherwise {@linkplain Caller#turnAway turns it away}. */
    public void refuse(long request, UnknownName name, String denial, boolean resubmission, Deadline deadline) {
        check(
                name,
                deadline.answerByNs(),
                () -> caller.invalid(request, denial),
                cause -> caller.turnAway(request, resubmission, cause));
    }

    /** See {@link UnknownName#check}. The listeners hear nothing once the session has ended. */
    public void check(UnknownName name, long answerByNs, Runnable deny, Consumer<RejectCause> retry) {
        checks++;
        name.check(firm.id(), answerByNs, () -> endCheck(deny), cause -> endCheck(() -> retry.accept(cause)));
    }

    public boolean isChecking() {
        return checks > 0;
    }

    public boolean admitMassCancel(long request, MassCancel cancel, Deadline deadline) {
        return caller.admitUnless(request, login.barToTrading())
                && (!cancel.scope().targetsAnAccount() || admitAccount(request, cancel.target(), deadline))
                && (cancel.instrument() == 0 || admitInstrument(request, cancel.instrument(), deadline));
    }

    private void endCheck(Runnable answer) {
        checks--;
        if (caller.isOpen()) {
            answer.run();
        }
    }
}
