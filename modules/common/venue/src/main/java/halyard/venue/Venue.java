package halyard.venue;

import halyard.orders.Revocation;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the venue file says. Only {@code id} and {@code shardCount} are fixed for the venue's life. Its instruments and
 * firms take effect only through the journals' directory: see {@link DirectoryPlan}.
 *
 * @param id random; it tells this venue's nodes and data from any other's, and seeds its hashes
 * @param routes for each site, the addresses that it must reach through another (a link relay)
 */
public record Venue(
        long id,
        int shardCount,
        List<EngineNode> engines,
        List<GatewayNode> gateways,
        List<Instrument> instruments,
        List<Firm> firms,
        Map<Site, Map<Address, Address>> routes,
        Tuning tuning,
        List<String> operatorKeyDigests,
        List<Revocation> revokedKeys,
        MarketDataPlan marketData,
        Credentials credentials,
        Source source) {

    /** One sequencer keeps up with about so many matchers. */
    private static final int MAX_CREW = 8;

    /** With no operator and no credentials, so it works only on loopback. */
    public Venue(
            long id,
            int shardCount,
            List<EngineNode> engines,
            List<GatewayNode> gateways,
            List<Instrument> instruments,
            List<Firm> firms,
            Map<Site, Map<Address, Address>> routes,
            Tuning tuning) {
        this(
                id,
                shardCount,
                engines,
                gateways,
                instruments,
                firms,
                routes,
                tuning,
                List.of(),
                List.of(),
                MarketDataPlan.NONE,
                Credentials.NONE,
                Source.NONE);
    }

    public Venue withTuning(Tuning other) {
        return new Venue(
                id,
                shardCount,
                engines,
                gateways,
                instruments,
                firms,
                routes,
                other,
                operatorKeyDigests,
                revokedKeys,
                marketData,
                credentials,
                source);
    }

    public Venue withEngines(List<EngineNode> others) {
        return new Venue(
                id,
                shardCount,
                others,
                gateways,
                instruments,
                firms,
                routes,
                tuning,
                operatorKeyDigests,
                revokedKeys,
                marketData,
                credentials,
                source);
    }

    public Venue withRoutes(Map<Site, Map<Address, Address>> others) {
        return new Venue(
                id,
                shardCount,
                engines,
                gateways,
                instruments,
                firms,
                others,
                tuning,
                operatorKeyDigests,
                revokedKeys,
                marketData,
                credentials,
                source);
    }

    /** The gateways, then the feed nodes. */
    public List<ClientNode> clientNodes() {
        return Stream.<ClientNode>concat(gateways.stream(), marketData.nodes().stream())
                .toList();
    }

    /** The engines' names, then the others'. */
    public List<String> nodeNames() {
        return Stream.concat(
                        engines.stream().map(EngineNode::name),
                        clientNodes().stream().map(ClientNode::name))
                .toList();
    }

    /** The same for two files that say the same, whatever their comments and layout. */
    public long fingerprint() {
        return HexFormat.fromHexDigitsToLong(Firm.digestOf(VenueText.of(this)), 0, 2 * Long.BYTES);
    }

    /** Whether the key opens the console's private pages. */
    public boolean isOperatorKey(String key) {
        return operatorKeyDigests.contains(Firm.digestOf(key));
    }

    public Geography geography() {
        return tuning.geography();
    }

    /** Where a shard's primary belongs while all is well. */
    public Site homeOf(int shard) {
        return geography().near().get(shard % 2);
    }

    /**
     * The shards that share each of an engine's sequencer threads. They have one home, so that a backup's syncs, which acks wait
     * for, don't queue behind a primary's burst.
     */
    public List<List<Integer>> crewsOf(EngineNode engine) {
        var crews = new ArrayList<List<Integer>>();
        for (Site home : Site.values()) {
            List<Integer> alike = engine.shards().stream()
                    .filter(shard -> homeOf(shard) == home)
                    .toList();
            for (int first = 0; first < alike.size(); first += MAX_CREW) {
                crews.add(alike.subList(first, Math.min(alike.size(), first + MAX_CREW)));
            }
        }
        return crews;
    }

    /** Where the replica of a shard in a site listens. */
    public Address replicaAddress(int shard, Site site) {
        return engineOf(shard, site).addressOf(shard);
    }

    public int tenancyOf(int shard, Site site) {
        return engineOf(shard, site).tenancy();
    }

    public EngineNode engineOf(int shard, Site site) {
        for (EngineNode engine : engines) {
            if (engine.site() == site && engine.shards().contains(shard)) {
                return engine;
            }
        }
        throw new IllegalArgumentException("no engine in " + site + " has shard " + shard);
    }

    /** What a node in site {@code from} dials to reach an address. */
    public Address route(Site from, Address to) {
        return routes.getOrDefault(from, Map.of()).getOrDefault(to, to);
    }

    /** A gateway dials each crew's first port. Gateways are many, so their unanswered dials come further apart. */
    public Ways waysOfGateway(Site from) {
        return new Ways(this, from, Set.of(Site.values()), crew -> crew.get(0), 2 * tuning.takeoverTimeoutNs());
    }

    /** An engine dials the last. Links to or from West stay apart, since a connection carries only so much in a long trip. */
    public Ways waysOfEngine(Site from) {
        return new Ways(
                this,
                from,
                geography().isFar(from) ? Set.of() : Set.copyOf(geography().near()),
                crew -> crew.get(crew.size() - 1),
                tuning.takeoverTimeoutNs() / 2);
    }

    Venue withCredentials(Map<String, String> digests, VenueFolder folder) {
        var listed = new Credentials(digests, folder, this);
        return new Venue(
                id,
                shardCount,
                engines,
                gateways,
                instruments,
                firms,
                routes,
                tuning,
                operatorKeyDigests,
                revokedKeys,
                marketData,
                listed,
                source);
    }

    Venue withEnginesOf(Venue other) {
        return new Venue(
                id,
                shardCount,
                other.engines,
                gateways,
                instruments,
                firms,
                other.routes,
                tuning,
                operatorKeyDigests,
                revokedKeys,
                marketData,
                other.credentials,
                source);
    }
}
