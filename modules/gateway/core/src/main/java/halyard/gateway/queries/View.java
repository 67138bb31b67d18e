package halyard.gateway.queries;

import halyard.gateway.base.Caller;
import halyard.gateway.uplink.ReplicaRequests;
import org.jspecify.annotations.Nullable;

/** A query for open orders and sequence numbers at one position. It is read a page at a time. */
public abstract class View extends Query {
    /** Which orders a view shows. No instruments means all. */
    public static final class Scope {
        final int firstAccount;
        final int lastAccount;
        final int[] instruments;
        final int session;

        public Scope(int firstAccount, int lastAccount, int[] instruments) {
            this(firstAccount, lastAccount, instruments, 0);
        }

        private Scope(int firstAccount, int lastAccount, int[] instruments, int session) {
            this.session = session;
            this.firstAccount = firstAccount;
            this.lastAccount = lastAccount;
            this.instruments = instruments;
        }

        static Scope ofSession(int key) {
            return new Scope(1, 0, new int[0], key);
        }

        public static Scope noOrders(int... instruments) {
            return new Scope(1, 0, instruments);
        }
    }

    private final Scope scope;

    protected View(Scope scope) {
        this(scope, null);
    }

    protected View(Scope scope, @Nullable Caller caller) {
        super(caller);
        this.scope = scope;
    }

    @Override
    public final void ask(ReplicaRequests replica, long id) {
        replica.queryOrders(id, scope.firstAccount, scope.lastAccount, scope.session, scope.instruments);
    }

    @Override
    final boolean isView() {
        return true;
    }
}
