package halyard.gateway.queries;

import halyard.gateway.directory.KeyLease;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.Directory;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.List;

/** Renews the {@link KeyLease}, by finding out that this core has all of the directory that shard 0 had made final at one moment. */
public final class KeyLeaseRenewals {
    private final KeyLease lease;
    private final List<Renewal> renewals = new ArrayList<>();

    public KeyLeaseRenewals(KeyLease lease) {
        this.lease = lease;
    }

    /** The rules and queries are shard 0's. */
    public void work(ShardRules rules, Queries queries, long nowNs) {
        if (!renewals.isEmpty()) {
            renewals.removeIf(renewal -> renewal.settle(nowNs));
        }
        if (rules.replicas.source() != null && lease.claimRenewal(nowNs)) {
            var renewal = new Renewal(rules, nowNs);
            renewals.add(renewal);
            queries.start(renewal);
        }
    }

    private final class Renewal extends Query {
        private final ShardRules rules;
        private final long askedNs;
        private long confirmedPosition = Long.MAX_VALUE;

        Renewal(ShardRules rules, long askedNs) {
            this.rules = rules;
            this.askedNs = askedNs;
        }

        /** Renews the lease once the replica's status and rules have come too. Returns whether it is done, or too late. */
        boolean settle(long nowNs) {
            boolean isProven = rules.haveDirectoryOf(replica, confirmedPosition);
            if (isProven) {
                lease.renewFrom(askedNs);
            }
            return isProven || nowNs - askedNs > Directory.KEY_LEASE_NS;
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.queryFresh(id);
        }

        @Override
        public void onFresh(long position) {
            finish();
            confirmedPosition = position;
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
        }
    }
}
