package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.Map;

/** A process that takes orders, and serves market data too. It speaks the binary protocol at {@code address}. */
public record GatewayNode(String name, Site site, Address address, Map<Service, Address> services)
        implements ClientNode {
    public GatewayNode(String name, Site site, Address address) {
        this(name, site, address, Map.of());
    }
}
