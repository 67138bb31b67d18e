package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ReplicaLink;
import halyard.admin.SiteReplacement;
import halyard.admin.Wait;
import halyard.monitor.ReplicaState;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.Succession;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A site's engine that runs on after its seat has gone to a new one, with its own disk and the venue file that it had. */
final class FormerTenant {
    private static final String FIRST_HOST = "127.0.0.1";
    private static final String OTHER_HOST = "127.0.0.2";
    private static final Duration NOTE_LIMIT = Duration.ofSeconds(30);

    private final LocalCluster cluster;
    private final Site site;
    private final EngineNode engine;
    private final ClusterPaths paths;
    private final VenueFolder own;

    /** Restarts the engine on a copy of the venue file, so that it won't hear of its replacement. */
    FormerTenant(LocalCluster cluster, Site site) {
        this.cluster = cluster;
        this.site = site;
        engine = cluster.venue().engineOf(0, site);
        paths = cluster.folder().paths();
        own = new VenueFolder(paths.root().resolve("former"));
        cluster.stop(engine.name());
        VenueFile.write(withoutRoutesToEngine(cluster.venue()), own.venueFile());
        Folders.copy(paths.root().resolve("credentials"), own.root().resolve("credentials"));
        Folders.replace(dataFolder(), paths.data(engine.name()));
        cluster.startOn(engine.name(), own.venueFile(), dataFolder());
        cluster.awaitWhole(LocalCluster.DEFAULT_PATIENCE);
    }

    /** Runs 'halyard site replace'. The new engine has another address. None of the new nodes is started yet. */
    void replace() {
        cluster.venue().clientNodes().stream()
                .filter(node -> node.site() == site)
                .forEach(node -> cluster.kill(node.name()));
        moveInVenueFile();
        SiteReplacement.carryOut(new Succession(Set.of(site), List.of(), Map.of()), paths.venueFile(), led -> {});
        cluster.giveUp(engine.name(), alias());
        // A relay reads its targets once.
        cluster.folder().links().stream().filter(link -> link.joins(site)).forEach(link -> cluster.kill(link.name()));
    }

    /** Crashes another site's engine, and starts it on the venue file that still names this one. */
    void restartOnStaleFile(Site peer) {
        String name = cluster.engineIn(peer);
        cluster.kill(name);
        cluster.startOn(name, own.venueFile(), paths.data(name));
    }

    /** Whether each of that site's replicas soon says that its file is old. */
    boolean isNoticedBy(Site peer) {
        return Wait.until(
                NOTE_LIMIT,
                () -> cluster.shards().stream()
                        .allMatch(shard -> shard.replica(peer).note().startsWith("its venue file is old")));
    }

    /** The sum of its replicas' positions, which must stand still once the new tenant counts. */
    long positions() {
        Venue stale = VenueFile.read(own.venueFile());
        // Or it would be refused once it has heard of its successor.
        Venue asked = stale.withEngines(stale.engines().stream()
                .map(node -> node.asTenant(VenueFile.MAX_TENANCY, node.address()))
                .toList());
        long sum = 0;
        for (int shard : engine.shards()) {
            ReplicaState state = ReplicaLink.probe(asked, shard, site);
            if (state.phase() == ReplicaState.Standing.UNREACHABLE) {
                throw new ClusterException(alias() + " doesn't answer: " + state);
            }
            sum += state.position();
        }
        return sum;
    }

    void close() {
        if (!cluster.killGivenUp(alias())) {
            throw new ClusterException(alias() + " was not running to the end");
        }
        Folders.delete(own.root());
    }

    private String alias() {
        return "former-" + engine.name();
    }

    private Path dataFolder() {
        return own.root().resolve("data");
    }

    /** The relays will lead to the new tenant. */
    private Venue withoutRoutesToEngine(Venue venue) {
        Map<Site, Map<Address, Address>> routes = new EnumMap<>(Site.class);
        venue.routes().forEach((from, all) -> {
            var detours = new HashMap<>(all);
            engine.shards().forEach(shard -> detours.remove(engine.addressOf(shard)));
            routes.put(from, detours);
        });
        return venue.withRoutes(routes);
    }

    private void moveInVenueFile() {
        String host = engine.address().host().equals(FIRST_HOST) ? OTHER_HOST : FIRST_HOST;
        List<Address> addresses = Stream.concat(
                        engine.shards().stream().map(engine::addressOf), engine.services().values().stream())
                .toList();
        try {
            String text = Files.readString(paths.venueFile());
            for (Address was : addresses) {
                text = text.replace("\"" + was + "\"", "\"" + new Address(host, was.port()) + "\"");
            }
            Files.writeString(paths.venueFile(), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
