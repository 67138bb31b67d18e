package halyard.load;

import halyard.client.GatewayAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** How a run's sessions stand while it sends. Safe from any thread. */
public final class LiveSessions {
    private final Fleet fleet;
    private final Tally tally;
    private final Troubles troubles;

    LiveSessions(Fleet fleet, Tally tally, Troubles troubles) {
        this.fleet = fleet;
        this.tally = tally;
        this.troubles = troubles;
    }

    /** Whether each is at such a gateway, and can send to every shard. */
    public boolean canAllTrade(Predicate<GatewayAddress> where) {
        return fleet.all(client -> {
            GatewayAddress gateway = client.core().gateway();
            return gateway != null && where.test(gateway) && client.core().isReady();
        });
    }

    /** Becomes true once each has had its reports up to the last ack so far. */
    public BooleanSupplier haveCaughtUpToNow() {
        long[] positions = tally.ackedPositions();
        return () -> fleet.hasReached(positions);
    }

    public long disconnects() {
        return troubles.disconnects.get();
    }

    public long ordersCancelledOnDisconnect() {
        return troubles.disconnectCancels.get();
    }
}
