package halyard.gateway.core.queries;

import halyard.gateway.core.uplink.ReplicaRequests;

/** A query for open orders and sequence numbers at one position. It is read a page at a time. */
public abstract class View extends Query {
    /** Which orders a view shows. No instruments means all. */
    public static final class Scope {
        final int firstAccount;
        final int lastAccount;
        final int[] instruments;

        public Scope(int firstAccount, int lastAccount, int[] instruments) {
            this.firstAccount = firstAccount;
            this.lastAccount = lastAccount;
            this.instruments = instruments;
        }

        public static Scope noOrders(int... instruments) {
            return new Scope(1, 0, instruments);
        }
    }

    private final Scope scope;

    public View(Scope scope) {
        this.scope = scope;
    }

    @Override
    public final void ask(ReplicaRequests replica, long id) {
        replica.queryOrders(id, scope.firstAccount, scope.lastAccount, scope.instruments);
    }

    @Override
    final boolean isView() {
        return true;
    }
}
