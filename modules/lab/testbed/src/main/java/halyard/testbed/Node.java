package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.FeedNode;
import halyard.venue.GatewayNode;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One process of a local cluster, with the addresses that it listens on. A link is in no site. */
public record Node(
        String name, NodeKind kind, @Nullable Site site, List<Address> addresses, Map<Service, Address> services) {
    static List<Node> all(Venue venue, List<SiteLink> links) {
        List<Node> nodes = new ArrayList<>();
        for (EngineNode engine : venue.engines()) {
            List<Address> addresses =
                    engine.shards().stream().map(engine::addressOf).toList();
            nodes.add(new Node(engine.name(), NodeKind.ENGINE, engine.site(), addresses, engine.services()));
        }
        for (GatewayNode gateway : venue.gateways()) {
            nodes.add(new Node(
                    gateway.name(), NodeKind.GATEWAY, gateway.site(), List.of(gateway.address()), gateway.services()));
        }
        for (FeedNode feed : venue.marketData().nodes()) {
            nodes.add(new Node(feed.name(), NodeKind.FEED, feed.site(), List.of(feed.address()), feed.services()));
        }
        for (SiteLink link : links) {
            nodes.add(new Node(link.name(), NodeKind.LINK, null, link.addresses(venue), Map.of()));
        }
        return nodes;
    }

    @Nullable
    String locate(Service service) {
        Address address = services.get(service);
        if (address == null) {
            return null;
        }
        return (service == Service.FIX ? "" : address.isLoopback() ? "http://" : "https://") + address;
    }

    void requireFreePorts(String remedy) {
        for (Address address :
                Stream.concat(addresses.stream(), services.values().stream()).toList()) {
            if (!Ports.isFree(address)) {
                throw new ClusterException(name + " needs " + address + ", which is in use; " + remedy);
            }
        }
    }
}
