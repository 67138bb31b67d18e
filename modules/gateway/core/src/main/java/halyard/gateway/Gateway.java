package halyard.gateway;

import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.Meters;
import halyard.gateway.binary.BinaryServer;
import halyard.gateway.pool.WorkerPool;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** A whole gateway for the binary protocol on one loop, with no workers. */
public final class Gateway implements Duty {
    private final GatewayCore core;
    private final BinaryServer server;

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings) {
        core = new GatewayCore(venue, node.site(), loop, settings);
        server = new WorkerPool<BinaryServer>(new Meters())
                .add(loop, thread -> new BinaryServer(thread, core, null))
                .server();
        server.listen(node.address());
    }

    @Override
    public long work(long nowNs) {
        long dueNs = Math.min(core.work(nowNs), server.work(nowNs));
        core.send();
        return dueNs;
    }
}
