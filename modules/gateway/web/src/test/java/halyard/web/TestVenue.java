package halyard.web;

import halyard.adapter.GatewayProcess;
import halyard.adapter.Host;
import halyard.admin.ReplicaLink;
import halyard.admin.ShardOperator;
import halyard.admin.UsedEras;
import halyard.admin.VenueOperator;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FreePorts;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.FileDisk;
import halyard.runtime.NettyLoop;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Service;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import halyard.venue.VenueWatch;
import halyard.web.net.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Real replicas and gateways in this process, on loopback ports. Firm N has the key "key-N" and accounts N00 to N99. */
final class TestVenue implements AutoCloseable {
    static final int SHARDS = 2;

    /** A long timeout, so that a busy machine causes no takeover. */
    private static final Tuning TUNING = new Tuning(600, 0, 16, 1, 0);

    private static final int FIRMS = 3;

    final VenueWatch watch;

    final Path folder;
    private final ReplicaSettings settings;
    private final Venue venue;
    private final List<NettyLoop> loops = new ArrayList<>();
    private final Map<Site, List<NettyLoop>> replicas = new EnumMap<>(Site.class);
    private final Map<Site, NettyLoop> servers = new EnumMap<>(Site.class);
    private final Map<Site, Host> hosts = new EnumMap<>(Site.class);
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private CompletableFuture<Boolean> thawed = new CompletableFuture<>();

    TestVenue(Path folder, Peers.Limits limits) {
        this(folder, limits, ReplicaSettings.of(TUNING));
    }

    TestVenue(Path folder, Peers.Limits limits, ReplicaSettings settings) {
        this.folder = folder;
        this.settings = settings;
        venue = plan();
        VenueFile.write(venue, folder.resolve("venue.toml"));
        watch = new VenueWatch(folder.resolve("venue.toml"));
        venue.engines().forEach(this::start);
        for (GatewayNode node : venue.gateways()) {
            NettyLoop loop = newLoop();
            servers.put(node.site(), loop);
            var host = new Host(node.name(), node.site(), watch, failures::add).withWorkers(2);
            hosts.put(node.site(), host);
            NettyLoop binary = newLoop();
            binary.start(on -> GatewayProcess.listen(host.withWorkers(0), binary, node.address()));
            loop.start(on -> WebServer.listen(host, loop, address(node.site()), limits));
        }
        awaitPrimaries();
    }

    static void await(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + Duration.ofSeconds(40).toNanos();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() > deadlineNs) {
                throw new AssertionError("the wait timed out");
            }
            LockSupport.parkNanos(20_000_000);
        }
    }

    Venue venue() {
        return venue;
    }

    Address address(Site site) {
        return Objects.requireNonNull(
                venue.gateways().get(site.ordinal()).services().get(Service.HTTP));
    }

    Host host(Site site) {
        return Objects.requireNonNull(hosts.get(site));
    }

    Caller caller(Site site, int firm) {
        return new Caller(address(site), "key-" + firm);
    }

    /** Another port of the site's running gateway. It has had no request, but knows the keys. */
    Address newServer(Site site) {
        return newServer(host(site));
    }

    /** It knows the keys, but its cores have yet to hear a shard. */
    Address newServerOnNewCores(Site site) {
        return newServer(host(site).withWorkers(2));
    }

    /** On a gateway that has just started, and never gets a later venue file. */
    Address newServerOnThisFile(Site site) {
        return newServer(new Host("fresh", site, new VenueWatch(watch.file()), failures::add));
    }

    void edit(String before, String after) throws IOException {
        Path file = watch.file();
        Path next = Files.writeString(
                file.resolveSibling("next"), Files.readString(file).replace(before, after));
        Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
        new VenueOperator(VenueFile.read(file)).directory().apply(false);
    }

    private Address newServer(Host host) {
        Address address = FreePorts.one();
        NettyLoop loop = newLoop();
        loop.start(on -> WebServer.listen(host, loop, address, Peers.Limits.DEFAULT));
        return address;
    }

    void awaitPrimaries() {
        for (Site site : Site.values()) {
            Caller caller = caller(site, FIRMS);
            for (String instrument : List.of("CENT", "ODD")) {
                String id = "probe-" + System.nanoTime();
                String cancel =
                        "{'account':399,'instrument':'" + instrument + "','client_id':'" + id + "','ref_id':'x'}";
                await(() -> caller.post("/v1/orders/cancel", cancel).status() == 200);
            }
            // Another firm may be on another core, whose links come back by themselves.
            for (int firm = 1; firm < FIRMS; firm++) {
                Caller other = caller(site, firm);
                await(() -> knowsAllShards(other));
            }
        }
    }

    private static boolean knowsAllShards(Caller caller) {
        var answer = caller.get("/v1/instruments");
        return answer.status() == 200 ? answer.ok().path("missing_shards").isEmpty() : answer.status() != 503;
    }

    /** Restarts South's replicas while West's are gone, which halts the shards, and resumes them in a new era. */
    void resumeWithoutWest() {
        for (Site site : List.of(Site.WEST, Site.SOUTH)) {
            List<NettyLoop> stopped = Objects.requireNonNull(replicas.remove(site));
            stopped.forEach(NettyLoop::close);
            loops.removeAll(stopped);
        }
        venue.engines().stream().filter(engine -> engine.site() == Site.SOUTH).forEach(this::start);
        var eras = new UsedEras(new VenueFolder(folder));
        for (int index = 0; index < SHARDS; index++) {
            int shard = index;
            await(() -> ReplicaLink.probe(venue, shard, Site.NORTH).note().startsWith("halted")
                    && ReplicaLink.probe(venue, shard, Site.SOUTH).note().startsWith("halted"));
            new ShardOperator(venue, shard).resumeWithout(Site.WEST, eras, 0);
        }
        awaitPrimaries();
    }

    /** Stops these sites' replicas in their tracks, until {@link #thaw}. */
    void freeze(Site... sites) {
        for (Site site : sites) {
            Objects.requireNonNull(replicas.get(site)).forEach(this::freeze);
        }
    }

    void freezeShard(int shard) {
        replicas.values().forEach(site -> freeze(site.get(shard)));
    }

    void freezeServer(Site site) {
        Objects.requireNonNull(servers.get(site)).withSpawned().forEach(this::freeze);
    }

    private void freeze(NettyLoop loop) {
        var frozen = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> until = thawed;
        loop.execute(() -> {
            frozen.complete(true);
            until.join();
        });
        frozen.join();
    }

    void thaw() {
        thawed.complete(true);
        thawed = new CompletableFuture<>();
    }

    @Override
    public void close() {
        thaw();
        loops.forEach(NettyLoop::close);
        if (!failures.isEmpty()) {
            throw new AssertionError("a loop failed", failures.get(0));
        }
    }

    private void start(EngineNode engine) {
        int shard = engine.shards().get(0);
        NettyLoop loop = newLoop();
        FileDisk disk = FileDisk.scratch(folder.resolve(engine.name()));
        loop.start(on -> {
            var crew = new Crew(venue, engine.site(), on);
            return crew.start(List.of(crew.open(shard, disk, settings)));
        });
        replicas.computeIfAbsent(engine.site(), site -> new ArrayList<>()).add(loop);
    }

    private NettyLoop newLoop() {
        var loop = new NettyLoop("test", 0, failures::add);
        loop.mute();
        loops.add(loop);
        return loop;
    }

    private static Venue plan() {
        List<EngineNode> engines = new ArrayList<>();
        List<GatewayNode> gateways = new ArrayList<>();
        for (Site site : Site.values()) {
            for (int shard = 0; shard < SHARDS; shard++) {
                engines.add(new EngineNode(site + "-" + shard, site, FreePorts.one(), List.of(shard)));
            }
            gateways.add(
                    new GatewayNode(site.toString(), site, FreePorts.one(), Map.of(Service.HTTP, FreePorts.one())));
        }
        List<Instrument> instruments = new ArrayList<>(List.of(
                new Instrument(1, "CENT", Step.parse("0.01"), Step.ONE),
                new Instrument(2, "ODD", Step.parse("0.25"), Step.parse("0.001"))));
        IntStream.rangeClosed(3, 20).forEach(id -> instruments.add(new Instrument(id, "I" + id)));
        List<Firm> firms = IntStream.rangeClosed(1, FIRMS)
                .mapToObj(
                        id -> new Firm(id, "firm-" + id, id * 100, id * 100 + 99, List.of(Firm.digestOf("key-" + id))))
                .toList();
        return new Venue(Long.MAX_VALUE - 1, SHARDS, engines, gateways, instruments, firms, Map.of(), TUNING);
    }
}
