package halyard.node;

import halyard.adapter.Adapter;
import halyard.adapter.GatewayProcess;
import halyard.adapter.Host;
import halyard.adapter.TextAdapter;
import halyard.adapter.WarmUpScript;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.FileDisk;
import halyard.runtime.NettyLoop;
import halyard.runtime.Security;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Service;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A throwaway venue of one shard inside this process, on loopback ports and files that are never synced. */
public final class ScratchVenue implements AutoCloseable {
    /** The first firm's. */
    public static final String KEY = UUID.randomUUID().toString();

    static final int FIRMS = 9;

    // Small files, so that checkpoints and index runs come within seconds. A long timeout, because nothing is compiled.
    private static final Tuning TUNING = new Tuning(1000, 0, 16, 1, 0);

    private static final int MAX_TRIES = 3;
    private static final Step CENT = new Step(new BigDecimal("0.01"));

    private final Venue venue;
    private final Security security;
    private final ScratchFolder folder;
    private final List<NettyLoop> loops = new ArrayList<>();
    private final Map<String, NettyLoop> loopsOfNodes = new HashMap<>();
    private final Map<ShardReplica, NettyLoop> replicas = new ConcurrentHashMap<>();

    private final List<TextAdapter> adapters = new ArrayList<>();
    private final boolean hasShard;

    private ScratchVenue(Security security, Set<Service> services, boolean hasShard) throws IOException {
        this.hasShard = hasShard;
        Map<Service, Address> ports = new EnumMap<>(Service.class);
        for (Adapter adapter : ServiceLoader.load(Adapter.class)) {
            if (adapter instanceof TextAdapter text && services.contains(text.service())) {
                adapters.add(text);
                ports.put(text.service(), freeAddress());
            }
        }
        this.security = security;
        List<EngineNode> engines = new ArrayList<>();
        // With two, each gets only excerpts of the events, as a real one does.
        List<GatewayNode> gateways = List.of(
                new GatewayNode("gateway", Site.NORTH, freeAddress(), ports),
                new GatewayNode("second-gateway", Site.SOUTH, freeAddress()));
        for (Site site : Site.values()) {
            engines.add(new EngineNode(site.toString(), site, freeAddress(), List.of(0)));
        }
        List<Instrument> instruments = IntStream.rangeClosed(1, WarmUpFlow.INSTRUMENTS)
                .mapToObj(id -> new Instrument(id, "I" + id, id % 2 == 0 ? CENT : Step.ONE, Step.ONE))
                .toList();
        List<Firm> firms = IntStream.rangeClosed(1, FIRMS)
                .mapToObj(firm -> new Firm(
                        firm,
                        "warm-up-" + firm,
                        (firm - 1) * WarmUpFlow.ACCOUNTS + 1,
                        firm * WarmUpFlow.ACCOUNTS,
                        List.of(Firm.digestOf(keyOf(firm)))))
                .toList();
        long id = UUID.randomUUID().getLeastSignificantBits();
        venue = new Venue(id, 1, engines, gateways, instruments, firms, Map.of(), TUNING);
        folder = new ScratchFolder(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Its first gateway has the binary port, and those of these services that take orders. */
    public static ScratchVenue start(Security security, Set<Service> services) throws IOException {
        return start(security, services, true);
    }

    /** Only the text ports, which reject all. It costs a small part of a whole one. */
    static ScratchVenue startWithoutShard(Set<Service> services) throws IOException {
        return start(Security.NONE, services, false);
    }

    /** Another socket can take a port between its choice and its use, so it tries again with others. */
    private static ScratchVenue start(Security security, Set<Service> services, boolean hasShard) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return startOnce(new ScratchVenue(security, services, hasShard));
            } catch (UncheckedIOException e) {
                if (tries == MAX_TRIES) {
                    throw e;
                }
            }
        }
    }

    private static ScratchVenue startOnce(ScratchVenue scratch) {
        try {
            if (scratch.hasShard) {
                Arrays.stream(Site.values()).forEach(scratch::startReplica);
                scratch.startGateway(scratch.venue.gateways().get(1), List.of());
            }
            scratch.startGateway(scratch.venue.gateways().get(0), scratch.adapters);
            return scratch;
        } catch (RuntimeException e) {
            scratch.close();
            throw e;
        }
    }

    /** Call it on the loop's thread. */
    List<WarmUpClient> dialTextPorts(NettyLoop loop, int session) {
        return dial(loop, adapter -> scriptsOf(adapter, session));
    }

    /** Likewise. */
    void dialAudience(NettyLoop loop, List<String> symbols) {
        dial(loop, adapter -> adapter.audienceScripts(KEY, symbols));
    }

    private List<WarmUpClient> dial(NettyLoop loop, Function<TextAdapter, List<WarmUpScript>> scripts) {
        List<WarmUpClient> clients = new ArrayList<>();
        for (TextAdapter adapter : adapters) {
            for (WarmUpScript script : scripts.apply(adapter)) {
                var client = new WarmUpClient(script);
                loop.sockets()
                        .dialAsClient(
                                addressOf(adapter),
                                channel -> channel.pipeline().addLast(client),
                                client::end);
                clients.add(client);
            }
        }
        return clients;
    }

    static String keyOf(int firm) {
        return firm == 1 ? KEY : KEY + firm;
    }

    public Venue venue() {
        return venue;
    }

    Path folder() {
        return folder.path();
    }

    void handOver() {
        replicas.forEach((replica, loop) -> loop.execute(replica::handOver));
    }

    /** It stays away, so the others give pledges, and compress what it lacks. */
    void loseWest() {
        lose(Site.WEST.toString());
    }

    /** Its clients must move to the first. */
    void loseSecondGateway() {
        lose(venue.gateways().get(1).name());
    }

    private void lose(String node) {
        NettyLoop loop = Objects.requireNonNull(loopsOfNodes.get(node));
        replicas.values().remove(loop);
        loop.close();
    }

    void command(List<? extends MarketControl> controls) {
        replicas.forEach((replica, loop) -> loop.execute(() -> replica.command(controls)));
    }

    @Override
    public void close() {
        loops.forEach(NettyLoop::close);
        folder.close();
    }

    private void startGateway(GatewayNode node, List<TextAdapter> textPorts) {
        var host = new Host(node.name(), node.site(), VenueWatch.fixed(venue), failure -> {}).withWorkers(1);
        host.logins().follow(DirectoryPlan.of(venue), 0);
        if (hasShard) {
            NettyLoop loop = newLoop();
            loopsOfNodes.put(node.name(), loop);
            loop.start(started -> GatewayProcess.listen(host, loop, node.address()));
        }
        for (TextAdapter adapter : textPorts) {
            if (!scriptsOf(adapter, 1).isEmpty()) {
                NettyLoop loop = newLoop();
                loop.start(started -> adapter.serveOn(loop, host, addressOf(adapter)));
            }
        }
    }

    /** Each port has a session of its own, or one's client would take it from the other's. */
    private List<WarmUpScript> scriptsOf(TextAdapter adapter, int session) {
        return adapter.warmUpScripts(KEY, session * adapters.size() + adapters.indexOf(adapter)).stream()
                .filter(script -> hasShard || script.playsWithoutShards())
                .toList();
    }

    private Address addressOf(TextAdapter adapter) {
        return Objects.requireNonNull(venue.gateways().get(0).services().get(adapter.service()));
    }

    private void startReplica(Site site) {
        NettyLoop loop = newLoop();
        loopsOfNodes.put(site.toString(), loop);
        loop.setBeat(TUNING.beatNs(site));
        FileDisk disk = FileDisk.scratch(folder().resolve(site.toString()));
        loop.start(started -> {
            var crew = new Crew(venue, site, started);
            ShardReplica replica = crew.open(0, disk, ReplicaSettings.forWarmUp(TUNING));
            replicas.put(replica, loop);
            return crew.start(List.of(replica));
        });
    }

    private NettyLoop newLoop() {
        var loop = new NettyLoop("warm-up", 0, failure -> System.out.println("the warm-up failed: " + failure));
        loop.secureWith(security);
        loop.mute();
        loop.wakePromptly();
        loops.add(loop);
        return loop;
    }

    private static Address freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
    }
}
