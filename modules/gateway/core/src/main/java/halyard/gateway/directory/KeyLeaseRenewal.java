package halyard.gateway.directory;

import halyard.gateway.queries.Query;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.Directory;
import halyard.orders.RejectCause;

/** Finds out whether this core has all of the directory that shard 0 had made final at one moment. */
final class KeyLeaseRenewal extends Query {
    private final KeyLease lease;
    private final Shard shard;
    private final long askedNs;
    private long confirmedPosition = Long.MAX_VALUE;

    KeyLeaseRenewal(KeyLease lease, Shard shard, long askedNs) {
        this.lease = lease;
        this.shard = shard;
        this.askedNs = askedNs;
    }

    /** Renews the lease once the replica's status and rules have come too. Returns whether it is done, or too late. */
    boolean settle(long nowNs) {
        boolean isProven = replica != null
                && replica.position >= confirmedPosition
                && shard.directoryVersion() >= replica.directoryVersion;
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
