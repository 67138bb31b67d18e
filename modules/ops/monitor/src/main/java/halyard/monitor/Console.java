package halyard.monitor;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import halyard.adapter.Host;
import halyard.engine.ReplicaSettings;
import halyard.gateway.base.Meters;
import halyard.monitor.ReplicaWatch.Sighting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import halyard.venue.ClientNode;
import halyard.venue.GatewayNode;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What one gateway tells the console. The page asks every gateway and adds the answers up itself, so none of them is
 * needed more than another. The records here are the types in the page's api.js.
 */
final class Console {
    /** Public, because a page without a key must fail over too. {@code markets} has this gateway's site first. */
    record Addresses(String self, List<String> consoles, List<Market> markets, List<String> streams) {}

    /** A gateway's HTTP interface, and where it says whether it is ready. */
    record Market(String url, @Nullable String monitor) {}

    record Gateway(String name, Site site, String url) {}

    /** {@code homes} is by shard. */
    record Layout(List<Gateway> gateways, List<Site> homes, List<Long> latencyBoundsMicros, long riskyLagBytes) {}

    /** Counts may be compared only between readings of the same {@code startedMs}. */
    record Reading(long startedMs, long clockMs, List<Traffic> interfaces) {}

    /** The venue as seen from one site. A site that gave no answer has no round trip. */
    record View(Site site, List<ShardState> shards, Map<Site, Double> roundTripMs) {}

    /** Apart, so that a node whose console is never opened doesn't build it. */
    private static final class Json {
        static final ObjectMapper MAPPER = new ObjectMapper().enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING);
    }

    private final Host host;
    /** As of one request, since nodes may be added. */
    private final Venue venue;

    private Console(Host host) {
        this.host = host;
        venue = host.venue().current();
    }

    static ReplicaWatch serve(Host host, Loop loop, Routes routes) {
        var console = new Console(host);
        List<Integer> shards =
                IntStream.range(0, console.venue.shardCount()).boxed().toList();
        var watch = new ReplicaWatch(console.venue, host.site(), shards, List.of(Site.values()), loop);
        long startedMs = loop.wallMicros() / 1000;
        ConsoleFiles.serve(routes, () -> new Console(host).origins());
        routes.open("/api/addresses", reply -> reply.accept(json(new Console(host).addresses())));
        routes.forOperators("/api/layout", reply -> reply.accept(json(new Console(host).layout())));
        routes.forOperators(
                "/api/traffic",
                reply -> reply.accept(
                        json(new Reading(startedMs, loop.nanoTime() / 1_000_000, Traffic.read(host.meters())))));
        routes.forOperators("/api/view", reply -> watch.look(seen -> reply.accept(json(console.view(seen)))));
        return watch;
    }

    private List<String> origins() {
        Addresses addresses = addresses();
        List<String> origins = new ArrayList<>(addresses.consoles);
        addresses.markets.forEach(market -> origins.add(market.url));
        origins.addAll(addresses.streams);
        return origins;
    }

    private Addresses addresses() {
        Map<String, String> consoles = new LinkedHashMap<>();
        offering(Service.MONITOR).forEach(gateway -> consoles.put(gateway.name, gateway.url));
        List<Market> markets = offering(Service.HTTP).stream()
                .sorted(Comparator.comparing(gateway -> gateway.site != host.site()))
                .map(gateway -> new Market(gateway.url, consoles.get(gateway.name)))
                .toList();
        return new Addresses(
                consoles.getOrDefault(host.name(), ""), List.copyOf(consoles.values()), markets, streams());
    }

    /** Feed nodes come first, so that a page costs the gateways nothing, and West's last, unless the page is from there. */
    private List<String> streams() {
        return venue.clientNodes().stream()
                .filter(node -> node.services().containsKey(Service.HTTP))
                .sorted(Comparator.<ClientNode, Boolean>comparing(node -> node instanceof GatewayNode)
                        .thenComparing(node -> node.site() != host.site())
                        .thenComparing(ClientNode::site))
                .map(node -> urlOf(node, Service.HTTP).replaceFirst("http", "ws"))
                .toList();
    }

    private Layout layout() {
        return new Layout(
                offering(Service.MONITOR),
                IntStream.range(0, venue.shardCount()).mapToObj(venue::homeOf).toList(),
                Meters.LATENCY_BOUNDS_MICROS,
                ReplicaSettings.of(venue.tuning()).riskyLagBytes());
    }

    /** A busy replica answers late, so the quickest in a site says most about the link. */
    private View view(List<Sighting> seen) {
        List<ShardState> shards = new ArrayList<>();
        for (int first = 0; first < seen.size(); first += Site.COUNT) {
            List<Sighting> replicas = seen.subList(first, first + Site.COUNT);
            shards.add(ShardState.of(
                    shards.size(), replicas.stream().map(Sighting::state).toList()));
        }
        Map<Site, Double> roundTripMs = new EnumMap<>(Site.class);
        seen.stream()
                .filter(replica -> replica.roundTripNs() > 0)
                .forEach(replica -> roundTripMs.merge(replica.state().site(), replica.roundTripNs() / 1e6, Math::min));
        return new View(host.site(), shards, roundTripMs);
    }

    private List<Gateway> offering(Service service) {
        return venue.gateways().stream()
                .filter(node -> node.services().containsKey(service))
                .map(node -> new Gateway(node.name(), node.site(), urlOf(node, service)))
                .toList();
    }

    private static String urlOf(ClientNode node, Service service) {
        Address address = Objects.requireNonNull(node.services().get(service));
        return (address.isLoopback() ? "http://" : "https://") + address;
    }

    private static Reply json(Object value) {
        try {
            return Reply.of("application/json", Json.MAPPER.writeValueAsBytes(value));
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
