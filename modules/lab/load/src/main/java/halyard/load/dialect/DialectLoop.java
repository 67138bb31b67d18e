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
    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        GatewayNode gateway = venue.gateways().stream()
                .filter(node -> node.address().equals(address))
                .findAny()
                .orElseThrow();
        return new DialectLink(this, gateway, maxFrameLength, handler);
    }
}
