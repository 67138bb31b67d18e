package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.List;
import java.util.Map;

/** A process that takes orders, and serves market data too. It speaks the binary protocol at {@code address}. */
public record GatewayNode(String name, Site site, Address address, Map<Service, Address> services)
        implements ClientNode {
    public GatewayNode(String name, Site site, Address address) {
        this(name, site, address, Map.of());
    }

    public static List<String> namesIn(Site site, Venue venue) {
        return venue.gateways().stream()
                .filter(gateway -> gateway.site == site)
                .map(GatewayNode::name)
                .toList();
    }

    /** In a list of names, it stands for every gateway that the site has or has had. No name has its characters. */
    public static String anyIn(Site site) {
        return site + "/*";
    }

    /** Reads a list that was joined by spaces, which no name has. */
    public static List<String> splitNames(String joined) {
        return joined.isEmpty() ? List.of() : List.of(joined.split(" ", -1));
    }
}
