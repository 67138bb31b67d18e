package halyard.testbed;

import halyard.node.Machine;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.FeedNode;
import halyard.venue.GatewayNode;
import halyard.venue.MarketDataPlan;
import halyard.venue.NewVenue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The layout of a new venue for one machine. */
final class DefaultVenue {
    private DefaultVenue() {}

    static NewVenue create(Ports ports, int gatewaysInASite, Machine machine) {
        return new NewVenue(
                ports.shards(),
                engines(ports),
                gateways(ports, gatewaysInASite),
                new MarketDataPlan(feeds(ports), true),
                routes(ports),
                machine.tuning(ports.shards()));
    }

    private static List<EngineNode> engines(Ports ports) {
        List<Integer> shards = IntStream.range(0, ports.shards()).boxed().toList();
        return Arrays.stream(Site.values())
                .map(site -> new EngineNode(
                        site + "-engine", site, ports.replica(site, site, 0), shards, ports.engineServices(site)))
                .toList();
    }

    private static List<GatewayNode> gateways(Ports ports, int inASite) {
        List<GatewayNode> gateways = new ArrayList<>();
        for (Site site : Site.values()) {
            for (int index = 0; index < inASite; index++) {
                gateways.add(new GatewayNode(
                        site + "-gateway-" + (index + 1),
                        site,
                        ports.gateway(site, index),
                        ports.gatewayServices(site, index)));
            }
        }
        return gateways;
    }

    private static List<FeedNode> feeds(Ports ports) {
        List<FeedNode> feeds = new ArrayList<>();
        for (Site site : Site.values()) {
            for (int index = 0; index < ports.feeds(); index++) {
                feeds.add(FeedNode.onPortsFrom(ports.feed(site, index), site, index + 1));
            }
        }
        return feeds;
    }

    private static Map<Site, Map<Address, Address>> routes(Ports ports) {
        Map<Site, Map<Address, Address>> routes = new EnumMap<>(Site.class);
        for (Site from : Site.values()) {
            Map<Address, Address> detours = new HashMap<>();
            for (Site to : Site.values()) {
                for (int shard = 0; to != from && shard < ports.shards(); shard++) {
                    detours.put(ports.replica(to, to, shard), ports.replica(from, to, shard));
                }
            }
            routes.put(from, detours);
        }
        return routes;
    }
}
