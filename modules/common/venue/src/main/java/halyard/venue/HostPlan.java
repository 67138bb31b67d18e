package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lays a venue's nodes out on hosts. A host may be named any number of times, and each node gets ports of its own. */
public final class HostPlan {
    private static final int ENGINE_MONITORS = 900;
    private static final int GATEWAYS = 1000;
    private static final int FEEDS = 2000;
    private static final int PORTS_PER_GATEWAY = 10;

    private final int shards;
    private final int basePort;
    private final @Nullable Path journal;
    private final List<EngineNode> engines = new ArrayList<>();
    private final List<GatewayNode> gateways = new ArrayList<>();
    private final List<FeedNode> feeds = new ArrayList<>();
    /** For each host and range of ports, by the range's first address. */
    private final Map<Address, Integer> portsTaken = new HashMap<>();

    private HostPlan(int shards, int basePort, @Nullable Path journal) {
        this.shards = shards;
        this.basePort = basePort;
        this.journal = journal;
    }

    /** Throws {@link IllegalArgumentException} unless each site has from one engine to one for each shard. */
    public static NewVenue venueOf(
            int shards, int basePort, Map<Site, List<String>> engineHosts, Map<Site, List<String>> gatewayHosts) {
        return venueOf(shards, basePort, engineHosts, gatewayHosts, Map.of(), null);
    }

    /** The same, with feed nodes and every engine's {@link EngineNode#journal}. */
    public static NewVenue venueOf(
            int shards,
            int basePort,
            Map<Site, List<String>> engineHosts,
            Map<Site, List<String>> gatewayHosts,
            Map<Site, List<String>> feedHosts,
            @Nullable Path journal) {
        var plan = new HostPlan(shards, basePort, journal);
        for (Site site : Site.values()) {
            plan.addEngines(site, engineHosts.getOrDefault(site, List.of()));
            plan.addGateways(site, gatewayHosts.getOrDefault(site, List.of()));
            plan.addFeeds(site, feedHosts.getOrDefault(site, List.of()));
        }
        return new NewVenue(
                shards, plan.engines, plan.gateways, new MarketDataPlan(plan.feeds, false), Map.of(), Tuning.DEFAULT);
    }

    /** Shards take turns at being at home in North and South, so a run of them gives each engine its share to lead. */
    private void addEngines(Site site, List<String> hosts) {
        int count = hosts.size();
        if (count == 0 || count > shards) {
            throw new IllegalArgumentException(site + " has " + count + " engines; each site needs from 1 to " + shards
                    + ", the number of shards");
        }
        for (int i = 0; i < count; i++) {
            List<Integer> held = IntStream.range(i * shards / count, (i + 1) * shards / count)
                    .boxed()
                    .toList();
            String host = hosts.get(i);
            Map<Service, Address> services = Map.of(Service.MONITOR, take(host, ENGINE_MONITORS, 1));
            Address address = take(host, 0, held.size());
            engines.add(new EngineNode(site + "-engine-" + (i + 1), site, address, held, services)
                    .withStorage(null, journal));
        }
    }

    private void addGateways(Site site, List<String> hosts) {
        for (int i = 0; i < hosts.size(); i++) {
            Address address = take(hosts.get(i), GATEWAYS, PORTS_PER_GATEWAY);
            Map<Service, Address> services = new EnumMap<>(Service.class);
            for (Service service : Service.values()) {
                services.put(service, address.plusPorts(1 + service.ordinal()));
            }
            gateways.add(new GatewayNode(site + "-gateway-" + (i + 1), site, address, services));
        }
    }

    private void addFeeds(Site site, List<String> hosts) {
        for (int i = 0; i < hosts.size(); i++) {
            Address address = take(hosts.get(i), FEEDS, PORTS_PER_GATEWAY);
            feeds.add(FeedNode.onPortsFrom(address, site, i + 1));
        }
    }

    private Address take(String host, int range, int count) {
        var first = new Address(host.toLowerCase(Locale.ROOT), basePort + range);
        return first.plusPorts(portsTaken.merge(first, count, Integer::sum) - count);
    }
}
