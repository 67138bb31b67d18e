package halyard.testbed;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, with the addresses that it listens on. A link is in no site. */
public record Node(String name, NodeKind kind, @Nullable Site site, List<Address> addresses) {
    static List<Node> all(Venue venue, List<SiteLink> links) {
        List<Node> nodes = new ArrayList<>();
        for (EngineNode engine : venue.engines()) {
            List<Address> addresses =
                    engine.shards().stream().map(engine::addressOf).toList();
            nodes.add(new Node(engine.name(), NodeKind.ENGINE, engine.site(), addresses));
        }
        for (GatewayNode gateway : venue.gateways()) {
            nodes.add(new Node(gateway.name(), NodeKind.GATEWAY, gateway.site(), List.of(gateway.address())));
        }
        for (SiteLink link : links) {
            nodes.add(new Node(link.name(), NodeKind.LINK, null, link.addresses(venue)));
        }
        return nodes;
    }

    void requireFreePorts(String remedy) {
        for (Address address : addresses) {
            if (!Ports.isFree(address)) {
                throw new ClusterException(name + " needs " + address + ", which is in use; " + remedy);
            }
        }
    }
}
