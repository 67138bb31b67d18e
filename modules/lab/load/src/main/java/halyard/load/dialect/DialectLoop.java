package halyard.load.dialect;

import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** A client's view of its loop, in which a link to a gateway speaks a dialect on the wire. */
public record DialectLoop(NettyLoop loop, Venue venue, Dialect dialect) implements ForwardingLoop {
    /** A read from a text socket doesn't bring the loop's own up to date. */
    @Override
    public long recentNanoTime() {
        return loop.nanoTime();
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        GatewayNode gateway = venue.gateways().stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
        return new DialectLink(this, gateway, maxFrameLength, handler);
    }
}
