package halyard.gateway;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.core.GatewayCore;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** One gateway: the core, and the protocols that clients speak to it. */
public final class Gateway implements Duty {
    private final GatewayCore core;
    private final BinaryServer binary;

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings) {
        core = new GatewayCore(venue, node.site(), loop, settings);
        binary = new BinaryServer(venue, node, loop, settings, core);
    }

    @Override
    public long work(long nowNs) {
        long dueNs = core.work(nowNs);
        binary.closeLateStrangers();
        return dueNs;
    }
}
