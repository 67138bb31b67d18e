package halyard.gateway;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Meters;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** One gateway: the core, and the protocols that clients speak to it. */
public final class Gateway implements Duty {
    private final GatewayCore core;
    private final BinaryServer binary;

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings) {
        this(venue, node, loop, settings, new Meters());
    }

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings, Meters meters) {
        core = new GatewayCore(venue, node.site(), loop, settings, meters);
        binary = new BinaryServer(venue, node, loop, settings, core);
    }

    /** See {@link GatewayCore#update}. */
    public void update(Venue venue) {
        core.update(venue);
    }

    @Override
    public long work(long nowNs) {
        long dueNs = core.work(nowNs);
        binary.closeLateStrangers();
        return dueNs;
    }
}
