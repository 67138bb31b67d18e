package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A venue with three gateways in each site, where each is sent only the events that it asks for. North leads. */
final class FilterTest {
    private static final int SOUTHS_GATEWAYS = 5;

    private final FakeWorld world = new FakeWorld(7);
    private final SimulatedVenue venue = new SimulatedVenue(world, 1, 3, line -> {});

    @BeforeEach
    void open() {
        venue.awaitAllServing();
    }

    @Test
    void aGatewayGetsLittleOfOthersTradingLiveOrInACatchUp() {
        Core busy = start(Site.NORTH);
        Core quiet = start(Site.NORTH);
        Core whole = start(Site.NORTH);
        quiet.logOn(2, new Onlooker());
        var feed = new Onlooker();
        whole.logOn(0, feed).feed.subscribe(1, new int[0], List.of(), false);
        feed.awaitSubscribed(world);

        sell(busy.logOn(1, new Onlooker()), "s", 1, 2000);

        assertThat(feed.heard).hasSize(2000);
        assertThat(quiet.bytes).isLessThan(whole.bytes / 10);

        Session resumed = quiet.logOn(3, new Onlooker(), new Cursor(0, 0, 0));
        world.runFor(100 * MS);

        assertThat(resumed.reports.position(0)).isGreaterThan(2000);
        assertThat(quiet.bytes).isLessThan(whole.bytes / 5);
    }

    @Test
    void anOrderSentWithTheLogonIsAckedThoughTheReplicaHearsOfTheSessionLate() {
        Core core = start(Site.SOUTH, SOUTHS_GATEWAYS);
        world.network().setDelay(SOUTHS_GATEWAYS, Site.SOUTH.ordinal(), 30 * MS, 0);
        var client = new Onlooker();

        Session first = core.logOn(1, client);
        first.submit(1, order("first", 1, Side.SELL, 1), false, first.deadlineFromNow());
        world.runFor(200 * MS);
        venue.losePower(Site.NORTH);
        world.runFor(2 * SECOND);

        assertThat(client.heard).containsExactly("ack first");
    }

    @Test
    void eachMakerHearsItsFillOfASweepThatSpansBlocks() {
        var first = new Onlooker();
        var last = new Onlooker();
        Session crowd = start(Site.NORTH).logOn(1, new Onlooker());
        sell(start(Site.NORTH).logOn(2, first), "first", 1, 1);
        sell(crowd, "s", 1, 1000);
        sell(start(Site.NORTH).logOn(3, last), "last", 1, 1);

        long sweep = crowd.reports.position(0) + 1;
        crowd.submit(
                1,
                order("sweep", 1, Side.BUY, 1002),
                false,
                crowd.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        world.runFor(100 * MS);

        assertThat(first.heard).containsExactly("ack first0", "fill first0 at " + sweep);
        assertThat(last.heard).containsExactly("ack last0", "fill last0 at " + sweep);
    }

    @Test
    void aSessionResumesAtAGatewayThatWasNotSentItsReports() {
        Core other = start(Site.NORTH);
        Session earlier = start(Site.NORTH).logOn(1, new Onlooker());
        sell(earlier, "a", 1, 1);
        var cursor = new Cursor(0, earlier.reports.position(0), earlier.reports.number(0));
        sell(earlier, "b", 1, 2);
        var client = new Onlooker();

        Session resumed = other.logOn(1, client, cursor);
        world.runFor(10 * MS);
        sell(resumed, "c", 1, 1);

        assertThat(client.heard).containsExactly("ack b0", "ack b1", "ack c0");
    }

    @Test
    void aDropCopyHearsItsFirmsSessionsAtOtherGateways() {
        var copy = new Onlooker();
        Session watcher = start(Site.NORTH).logOn(0, copy);
        watcher.reports.restart(new Cursor(0, watcher.reports.position(0), 0));

        sell(start(Site.NORTH).logOn(1, new Onlooker()), "s", 1, 2);

        assertThat(copy.heard).containsExactly("ack s0", "ack s1");
    }

    @Test
    void aLateFeedsHeartbeatsCountWhatItsGatewayWasNotSent() {
        Core other = start(Site.NORTH);
        sell(start(Site.NORTH).logOn(1, new Onlooker()), "s", 2, 3);
        var feed = new Onlooker();

        other.logOn(0, feed).feed.subscribe(1, new int[] {2}, List.of(), false);
        world.runFor(3 * SECOND);

        assertThat(feed.idle).isNotEmpty().containsOnly("2:3");
    }

    @Test
    void moreGatewaysThanADealerHasSeatsEachGetTheirOwn() {
        List<Onlooker> clients = Stream.generate(Onlooker::new).limit(70).toList();
        List<Session> sessions = IntStream.range(0, clients.size())
                .mapToObj(i -> start(Site.NORTH).logOn(i + 1, clients.get(i)))
                .toList();

        IntStream.range(0, clients.size()).forEach(i -> sell(sessions.get(i), i + "-", 1, 1));

        IntStream.range(0, clients.size())
                .forEach(i -> assertThat(clients.get(i).heard).containsExactly("ack " + i + "-0"));
    }

    private void sell(Session session, String stem, int instrument, int count) {
        for (int i = 0; i < count; i++) {
            session.submit(
                    i,
                    order(stem + i, instrument, Side.SELL, 1),
                    false,
                    session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
            if (i % 50 == 49 || i == count - 1) {
                world.runFor(70 * MS);
            }
        }
    }

    private static Action order(String id, int instrument, Side side, long quantity) {
        var action = new Action();
        action.account = 1 + side.ordinal();
        action.instrument = instrument;
        action.clientId.setText(id);
        action.side = side;
        action.price = 100;
        action.quantity = quantity;
        return action;
    }

    private Core start(Site site) {
        return start(site, site.ordinal());
    }

    private Core start(Site site, int zone) {
        var core = new Core(site, world.newLoop("core", zone));
        world.runFor(200 * MS);
        return core;
    }

    /** A gateway without a client protocol, which counts the bytes of events and pages that it is sent. */
    private final class Core {
        final GatewayCore core;
        final MessageHeaderDecoder header = new MessageHeaderDecoder();
        long bytes;

        Core(Site site, FakeLoop loop) {
            var counting = (Loop) Proxy.newProxyInstance(
                    Loop.class.getClassLoader(), new Class<?>[] {Loop.class}, (proxy, method, arguments) -> {
                        if (method.getName().equals("connect")) {
                            arguments[2] = counted((LinkHandler) arguments[2]);
                        }
                        return method.invoke(loop, arguments);
                    });
            core = new GatewayCore(venue.venue, site, counting, GatewaySettings.TINY.withCredit(64));
            loop.start(self -> core);
        }

        Session logOn(int number, Onlooker client, Cursor... cursors) {
            var login = Objects.requireNonNull(core.authenticate(SimulatedVenue.KEY));
            return core.open(login, number, List.of(cursors), client);
        }

        private LinkHandler counted(LinkHandler handler) {
            return new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    handler.onOpen(link);
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int length) {
                    int kind = header.wrap(frame, 0).templateId();
                    bytes += kind == EventsDecoder.TEMPLATE_ID || kind == HistoryPageDecoder.TEMPLATE_ID ? length : 0;
                    handler.onFrame(link, frame, length);
                }

                @Override
                public void onClosed(Link link) {
                    handler.onClosed(link);
                }
            };
        }
    }
}
