package halyard.simulator;

import halyard.adapter.GatewayProcess;
import halyard.adapter.Host;
import halyard.adapter.KeeperMemory;
import halyard.adapter.feed.FeedService;
import halyard.fakeruntime.FakeChannelLoop;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.fix.FixAdapter;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.feed.FeedSettings;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Duty;
import halyard.runtime.NodeMemory;
import halyard.simulator.text.Port;
import halyard.venue.GatewayNode;
import halyard.venue.Service;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import halyard.web.WebServer;
import halyard.web.net.Peers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;

/** A gateway's process, which comes and goes, and may move to another machine while it runs on at the last. */
final class SimulatedGateway {
    private static final int WORKERS = 2;

    final GatewayNode node;

    private final FakeWorld world;
    private final Map<Service, Port> textPorts = new EnumMap<>(Service.class);
    private final List<FakeLoop> namesakes = new ArrayList<>();
    private Map<Integer, ByteBuffer> keeperMemories = new HashMap<>();
    private Runnable leaveAddress = () -> {};
    private GatewaySettings settings = GatewaySettings.TINY;
    private Venue venue;
    private FakeLoop loop;
    private Host host;
    private boolean isCut;
    private boolean hasRebooted;

    SimulatedGateway(FakeWorld world, Venue venue, GatewayNode node) {
        this.world = world;
        this.venue = venue;
        this.node = node;
        host = newHost();
        loop = launch();
    }

    FakeLoop loop() {
        return loop;
    }

    Venue file() {
        return venue;
    }

    /** A running process follows it, unless it is an older one. */
    void giveFile(Venue other) {
        if (!Seats.isOlder(other, venue)) {
            isCut = false;
            Seats.redirect(loop, other);
        }
        venue = other;
    }

    /** It stays as cut off as it is, until {@link #joinEngines}. */
    void setFile(Venue other) {
        if (isCut) {
            venue = other;
        } else {
            giveFile(other);
        }
    }

    /** It runs on, and its clients still reach it. */
    void cutFromEngines() {
        isCut = true;
        loop.setRedirect(address -> new Address("nowhere", address.port()));
        world.network().resetLinksOf(loop);
    }

    void joinEngines() {
        isCut = false;
        Seats.redirect(loop, venue);
    }

    /** Its machine's memory goes too. */
    void losePower() {
        loop.killSilently();
        keeperMemories = new HashMap<>();
        hasRebooted = true;
    }

    /** Whether its machine has lost power since the venue last settled. */
    boolean hasRebooted() {
        return hasRebooted;
    }

    void forgetReboot() {
        hasRebooted = false;
    }

    void stopNamesakes() {
        namesakes.forEach(FakeLoop::kill);
    }

    /** Starts it on another machine, under the same name and address. The process on the last is cut off, and runs on. */
    void move() {
        if (loop.isAlive()) {
            cutFromEngines();
            leaveAddress.run();
            namesakes.add(loop);
            keeperMemories = new HashMap<>();
            start();
        }
    }

    /** Ends the cut of the processes that it left running. They have no clients. */
    void joinNamesakes() {
        for (FakeLoop namesake : namesakes) {
            Seats.redirect(namesake, venue);
            namesake.resume();
        }
    }

    boolean hasMoved() {
        return !namesakes.isEmpty();
    }

    void restartWith(GatewaySettings other) {
        settings = other;
        loop.kill();
        startIfDown();
    }

    SharedLimits limits() {
        return host.limits();
    }

    void startIfDown() {
        if (!loop.isAlive()) {
            start();
        }
    }

    private void start() {
        isCut = false;
        host = newHost();
        loop = launch();
        if (!textPorts.isEmpty()) {
            serveText();
        }
    }

    /** From now on it also serves FIX and HTTP, as a node with those addresses does. */
    void serveText() {
        serve(Service.FIX, (thread, address) -> FixAdapter.listen(host, thread, address));
        serve(Service.HTTP, (thread, address) -> WebServer.listen(host, thread, address, Peers.Limits.DEFAULT));
    }

    Port port(Service service) {
        return Objects.requireNonNull(textPorts.get(service));
    }

    private void serve(Service service, BiFunction<ChannelLoop, Address, Duty> server) {
        var address = new Address(node.name(), 300 + service.ordinal());
        textPorts.put(service, new Port(address, FakeChannelLoop.spawn(loop, thread -> server.apply(thread, address))));
    }

    private Host newHost() {
        return new Host(node.name(), node.site(), VenueWatch.fixed(venue), failure -> {})
                .withSettings(settings)
                .withWorkers(WORKERS)
                .withFeed(FeedService.ofGateway(FeedSettings.TINY, venue.shardCount(), WORKERS));
    }

    private FakeLoop launch() {
        FakeLoop fresh = world.newLoop(node.name(), node.site().ordinal());
        Seats.redirect(fresh, venue);
        fresh.start(self -> nowNs -> Long.MAX_VALUE);
        Map<Integer, ByteBuffer> memories = keeperMemories;
        KeeperMemory memory =
                (shard, keeper) -> memories.computeIfAbsent(shard, same -> ByteBuffer.allocate(NodeMemory.SIZE));
        FakeChannelLoop.spawn(fresh, thread -> {
            leaveAddress = () -> thread.stopListening(node.address());
            return GatewayProcess.listen(host, thread, node.address(), memory);
        });
        return fresh;
    }
}
