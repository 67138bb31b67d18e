package halyard.gateway;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.binary.BinaryServer;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** A whole gateway for the binary protocol on one loop, with no workers. */
public final class Gateway implements Duty {
    private final BinaryServer server;

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings) {
        var core = new GatewayCore(venue, node.site(), loop, settings);
        server = new BinaryServer(PoolThread.alone(loop, core.context.meters()), core, null);
        server.listen(node.address());
    }

    /** See {@link GatewayCore#update}. */
    public void update(Venue venue) {
        server.update(venue);
    }

    @Override
    public long work(long nowNs) {
        return server.work(nowNs);
    }
}
