package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.adapter.Host;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeChannelLoop;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.orders.AccountRanges;
import halyard.orders.KeyRole;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import halyard.web.net.Peers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** One shard and North's HTTP port, in simulated time. */
public final class SimulatedPort {
    static final long MS = 1_000_000;
    private static final Address PORT = new Address("gateway", 2);

    final FakeWorld world = new FakeWorld(1);
    private final GatewaySettings settings;
    FakeLoop gateway = world.newLoop("gateway", 0);
    final List<FakeLoop> engines = new ArrayList<>();
    final List<FakeDisk> disks = new ArrayList<>();

    SimulatedPort() {
        this(GatewaySettings.DEFAULT);
    }

    SimulatedPort(GatewaySettings settings) {
        this(settings, ReplicaSettings.tiny());
    }

    SimulatedPort(GatewaySettings settings, ReplicaSettings replicas) {
        Venue venue = plan();
        for (Site site : Site.values()) {
            engines.add(world.newLoop(site.toString(), site.ordinal()));
            disks.add(world.newDisk());
            engines.get(site.ordinal()).start(loop -> {
                var crew = new Crew(venue, site, loop);
                return crew.start(List.of(crew.open(0, disks.get(site.ordinal()), replicas)));
            });
        }
        this.settings = settings;
        startGateway();
    }

    /** The new one has none of the history in its memory. */
    void restartGateway() {
        gateway.kill();
        gateway = world.newLoop("gateway", 0);
        startGateway();
    }

    private void startGateway() {
        var host = new Host("gateway", Site.NORTH, VenueWatch.fixed(plan()), failure -> {}).withSettings(settings);
        gateway.start(host::newCore);
        FakeChannelLoop.spawn(gateway, loop -> WebServer.listen(host, loop, PORT, Peers.Limits.DEFAULT));
        world.runFor(1000 * MS);
    }

    Link connect(FakeLoop client, LinkHandler handler) {
        Link socket = client.connect(PORT, Integer.MAX_VALUE, handler);
        world.runFor(10 * MS);
        return socket;
    }

    static void send(Link socket, String text) {
        socket.claim(text.length()).putBytes(0, text.getBytes(ISO_8859_1));
        socket.commit(text.length());
        socket.flush();
    }

    public static Venue plan() {
        return new Venue(
                7,
                1,
                Arrays.stream(Site.values())
                        .map(site ->
                                new EngineNode("engine-" + site, site, new Address(site.toString(), 1), List.of(0)))
                        .toList(),
                List.of(new GatewayNode("gateway", Site.NORTH, new Address("gateway", 1))),
                List.of(new Instrument(1, "A")),
                List.of(new Firm(
                        1,
                        "first",
                        AccountRanges.of(1, 100),
                        Map.of(
                                KeyRole.TRADING,
                                List.of(Firm.digestOf("key")),
                                KeyRole.CLEARING,
                                List.of(Firm.digestOf("clears"))))),
                Map.of(),
                Tuning.DEFAULT);
    }
}
