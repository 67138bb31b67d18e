package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.Host;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeChannelLoop;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.binary.BinaryServer;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Meters;
import halyard.gateway.pool.PoolThread;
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
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In simulated time, a WebSocket's request has waited before it is read, and then finds no primary. */
class WaitedCancelTest implements LinkHandler {
    private static final long MS = 1_000_000;
    private static final Address PORT = new Address("gateway", 2);
    private static final Map<String, String> FIELDS =
            Map.of("cancel", "'account':1,'instrument':'A','ref_id':'a'", "mass_cancel", "'scope':'firm'");

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop gateway = world.newLoop("gateway", 0);
    private final List<FakeLoop> engines = new ArrayList<>();
    private final StringBuilder heard = new StringBuilder();

    @ParameterizedTest
    @CsvSource({"cancel, 450", "cancel, 5000", "mass_cancel, 450"})
    void thatWaitCountsTowardsItsLimitButLeavesItASecond(String type, long waitedMs) {
        Link socket = logOn();
        engines.subList(1, engines.size()).forEach(FakeLoop::pause);
        world.runFor(1000 * MS);
        gateway.pause();
        send(
                socket,
                RawSocket.framed("{'type':'%s','request':7,'client_id':'c',%s}".formatted(type, FIELDS.get(type))));
        world.runFor(waitedMs * MS);
        gateway.resume();

        world.runFor(1000 * MS);
        assertThat(heard).doesNotContain("\"request\":\"7\"");
        world.runFor(200 * MS);
        assertThat(heard).contains("\"request\":\"7\"");
        world.runFor(500 * MS);
        assertThat(heard).containsOnlyOnce("\"request\":\"7\"");
    }

    @Test
    void anOrderThatHasWaitedIsAnsweredInTimeThoughThePrimaryGoesSilent() {
        Link socket = logOn();
        gateway.pause();
        send(
                socket,
                RawSocket.framed("{'type':'new','request':7,'client_id':'n','account':1,'instrument':'A',"
                        + "'side':'buy','price':1,'quantity':1}"));
        world.runFor(450 * MS);
        engines.forEach(FakeLoop::pause);
        gateway.resume();

        world.runFor(1350 * MS);

        assertThat(heard).containsOnlyOnce("\"request\":\"7\"");
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        heard.append(frame.getStringWithoutLengthAscii(0, length));
    }

    @Override
    public void onClosed(Link closed) {}

    private Link logOn() {
        Venue venue = plan();
        for (Site site : Site.values()) {
            engines.add(world.newLoop(site.toString(), site.ordinal()));
            engines.get(site.ordinal()).start(loop -> {
                var crew = new Crew(venue, site, loop);
                return crew.start(List.of(crew.open(0, world.newDisk(), ReplicaSettings.tiny())));
            });
        }
        var host = new Host("gateway", Site.NORTH, VenueWatch.fixed(venue), failure -> {});
        gateway.start(loop -> {
            GatewayCore core = host.newCore(loop, new Meters());
            return new BinaryServer(PoolThread.alone(loop, new Meters()), core, null);
        });
        FakeChannelLoop.spawn(gateway, loop -> WebServer.listen(host, loop, PORT, Peers.Limits.DEFAULT));
        world.runFor(1000 * MS);
        Link socket = world.newLoop("client", 0).connect(PORT, Integer.MAX_VALUE, this);
        world.runFor(10 * MS);
        send(socket, RawSocket.UPGRADE);
        world.runFor(10 * MS);
        send(socket, RawSocket.framed("{'type':'logon','key':'key','session':1}"));
        world.runFor(1000 * MS);
        assertThat(heard).contains("logon_accepted");
        return socket;
    }

    private static void send(Link socket, String text) {
        socket.claim(text.length()).putBytes(0, text.getBytes(ISO_8859_1));
        socket.commit(text.length());
        socket.flush();
    }

    private static Venue plan() {
        return new Venue(
                7,
                1,
                Arrays.stream(Site.values())
                        .map(site ->
                                new EngineNode("engine-" + site, site, new Address(site.toString(), 1), List.of(0)))
                        .toList(),
                List.of(new GatewayNode("gateway", Site.NORTH, new Address("gateway", 1))),
                List.of(new Instrument(1, "A")),
                List.of(new Firm(1, "first", 1, 100, List.of(Firm.digestOf("key")))),
                Map.of(),
                Tuning.DEFAULT);
    }
}
