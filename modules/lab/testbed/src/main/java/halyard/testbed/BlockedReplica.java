package halyard.testbed;

import halyard.orders.Site;
import halyard.relay.RelayControl;
import halyard.runtime.Address;
import java.util.Objects;

/**
 * South's replica of a shard hears from neither peer, since it would fetch from West what North can't send. The rest of
 * its crew shares the connection from North, so it loses that too, but still hears West. South's gateways on their way
 * to the primary are not touched.
 */
record BlockedReplica(LocalCluster cluster, int shard) implements Handicap {
    @Override
    public void hold() {
        relay(Site.NORTH).blockRoute(trunkFromNorth());
        relay(Site.WEST).blockRoute(entrance(Site.SOUTH, Site.WEST));
    }

    @Override
    public void release() {
        relay(Site.WEST).healRoute(entrance(Site.SOUTH, Site.WEST));
        relay(Site.NORTH).healRoute(trunkFromNorth());
    }

    private RelayControl relay(Site peer) {
        return cluster.link(Site.SOUTH, peer).relay(cluster.venue());
    }

    private Address trunkFromNorth() {
        Address own = entrance(Site.NORTH, Site.SOUTH);
        return Objects.requireNonNull(cluster.venue().waysOfEngine(Site.NORTH).to(own))
                .trunk();
    }

    /** Of two replicas, the one in the earlier site dials. */
    private Address entrance(Site from, Site to) {
        return cluster.venue().route(from, cluster.venue().replicaAddress(shard, to));
    }
}
