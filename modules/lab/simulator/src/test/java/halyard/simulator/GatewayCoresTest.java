package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Logins;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.Uplink;
import halyard.orders.Action;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.QueryOrderEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Cores of one gateway in South, and real replicas. North leads. */
final class GatewayCoresTest {
    private final List<String> log = new ArrayList<>();
    private final FakeWorld world = new FakeWorld(7);
    private final SimulatedVenue venue = new SimulatedVenue(world, 1, line -> log.add(line.text()));
    private final FakeLoop process = world.newLoop("cores", Site.SOUTH.ordinal());
    private final Uplink uplink = new Uplink(venue.venue, Site.SOUTH, GatewaySettings.TINY.withCredit(64), 2);
    private final Map<Session, Core> cores = new HashMap<>();
    private int ids;

    @BeforeEach
    void open() {
        venue.awaitAllServing();
        new Core().logOn(0, new Onlooker());
        world.runFor(500 * MS);
    }

    @Test
    void aCoreWithoutTopicsHasOneSocketToEachSiteAndHardlyAnyFrames() {
        Session trader = new Core().logOn(1, new Onlooker());
        var idle = new Core();
        world.runFor(500 * MS);
        idle.frames = 0;

        for (int i = 0; i < 2000; i++) {
            submit(trader);
            world.runFor(MS / 5);
        }

        int statusesAndExcerpts = Site.COUNT + 400 / 50;
        assertThat(idle.frames).isLessThanOrEqualTo(2L * statusesAndExcerpts);
        assertThat(idle.sockets).hasSize(Site.COUNT);
    }

    @Test
    void butItHearsAtOnceWhatAllMustHear() {
        Session idle = new Core().logOn(0, new Onlooker());
        Session trader = new Core().logOn(1, new Onlooker());

        for (int rate = 1000; rate < 1020; rate++) {
            world.runFor(23 * MS);
            submit(trader); // Its rest begins with this.
            world.runFor(4 * MS);
            long before = trader.reports.position(0);
            Operator.changeRules(
                    venue, venue.primaryOf(0).orElseThrow(), List.of(new Setting.Rate(1, rate)), answer -> {});
            assertThat(world.runUntil(() -> trader.reports.position(0) > before, SECOND))
                    .isTrue();
            world.runFor(MS / 2);

            assertThat(idle.reports.position(0)).isGreaterThan(before);
        }
    }

    @Test
    void aRestingCoreIsNotColdWhenItsFirstSessionComes() {
        var idle = new Core();
        world.runFor(1190 * MS);
        var client = new Onlooker();

        venue.replicas.forEach(replica -> replica.loop().pause());
        Session first = idle.logOn(1, client);
        submit(first);
        world.runFor(60 * MS);
        assertThat(idle.core().canReach(0)).isTrue();
        venue.replicas.forEach(replica -> replica.loop().resume());
        world.runFor(100 * MS);

        assertThat(client.heard).singleElement().asString().startsWith("ack");
    }

    @Test
    void aRestingCoreLearnsOfASilenceAlmostAsSoonAsTheFirst() {
        var idle = new Core();
        world.runFor(1000 * MS);

        venue.replicas.forEach(replica -> replica.loop().pause());
        world.runFor(260 * MS);

        assertThat(idle.core().canReach(0)).isFalse();
        assertThat(idle.core().directory.isInTouchWithAll()).isFalse();
    }

    @Test
    void withNoPrimaryItLeavesTheWayBetweenSitesToTheElection() {
        var idle = new Core();
        venue.replica(Site.NORTH, 0).kill();
        venue.replica(Site.SOUTH, 0).kill();
        world.runFor(2 * SECOND);
        idle.frames = 0;

        world.runFor(2 * SECOND);

        assertThat(idle.frames).as("West's statuses").isLessThanOrEqualTo(2 * 2000 / 400);
        venue.replica(Site.NORTH, 0).startIfDown();
        assertThat(world.runUntil(() -> venue.primaryOf(0).isPresent(), 3 * SECOND))
                .isTrue();
        world.runFor(200 * MS);
        assertThat(idle.core().canReach(0)).isTrue();
    }

    @Test
    void aMalformedQueryEndsOnlyItsCoresLinks() {
        var watcher = new Core();
        Onlooker feed = watcher.watch();
        Session trader = new Core().logOn(1, new Onlooker());

        watcher.sockets.forEach(GatewayCoresTest::sendUnknownRequest);
        trade(trader, 20);
        world.runFor(1000 * MS);

        assertThat(log).filteredOn(line -> line.contains("dropped the link")).hasSize(Site.COUNT);
        assertThat(feed.heard).isEqualTo(updates(1, 20));
    }

    @Test
    void othersTradingMovesAQuietSessionsCursors() {
        Session idle = new Core().logOn(2, new Onlooker());
        Session trader = new Core().logOn(1, new Onlooker());

        trade(trader, 620);

        assertThat(idle.reports.position(0))
                .isEqualTo(trader.reports.position(0))
                .isGreaterThan(620);
    }

    @Test
    void aCoreWithoutTopicsKeepsUpAndMissesNothingOnceItHasSome() {
        var resting = new Core();
        var feed = new Onlooker();
        Session idle = resting.logOn(0, feed);
        Session trader = new Core().logOn(1, new Onlooker());
        trade(trader, 3000);
        assertThat(idle.reports.position(0)).isEqualTo(trader.reports.position(0));

        submit(trader);
        world.runFor(6 * MS);
        idle.feed.subscribe(1, new int[] {1}, List.of(), false);
        feed.awaitSubscribed(world);
        trade(trader, 100);

        assertThat(feed.heard).containsSequence(updates(3002, 3101));
        assertThat(log).noneMatch(line -> line.contains("dropped the link"));
    }

    @Test
    void aStalledCoreHoldsNobodyUpAndThenMissesNothing() {
        var slow = new Core();
        Onlooker feed = slow.watch();
        var client = new Onlooker();
        Session trader = new Core().logOn(1, client);

        slow.loop().pause();
        trade(trader, 8000);

        assertThat(client.heard).hasSize(8000).allMatch(line -> line.startsWith("ack"));

        slow.loop().resume();
        trade(trader, 1000);

        assertThat(feed.heard).isEqualTo(updates(1, 9000));
    }

    @Test
    void eachCoreLearnsFromItsOwnStreamThatItsAttemptDiedWithTheEpoch() {
        List<Onlooker> clients = List.of(new Onlooker(), new Onlooker(), new Onlooker());
        List<Session> sessions = IntStream.range(0, 3)
                .mapToObj(i -> new Core().logOn(i + 1, clients.get(i)))
                .toList();
        sessions.forEach(session -> trade(session, 1));
        clients.forEach(client -> client.heard.clear());

        venue.losePower(Site.NORTH);
        sessions.forEach(this::submit);
        world.runFor(SECOND);

        assertThat(clients).allSatisfy(client -> assertThat(client.heard).containsExactly("reject EPOCH_ENDED"));
    }

    @Test
    void aCoreThatUsesAllTheCreditDoesNotShutAnotherOut() {
        var loudClient = new Onlooker();
        var quietClient = new Onlooker();
        Session loud = new Core().logOn(1, loudClient);
        Session quiet = new Core().logOn(2, quietClient);

        for (int ms = 0; ms < 300; ms++) {
            IntStream.range(0, 100).forEach(i -> submit(loud));
            submit(quiet);
            world.runFor(MS);
        }
        world.runFor(200 * MS);

        assertThat(loudClient.heard).contains("reject OVERLOAD");
        assertThat(quietClient.heard).hasSize(300).allMatch(line -> line.startsWith("ack"));
    }

    private static List<String> updates(int first, int last) {
        return IntStream.rangeClosed(first, last).mapToObj(i -> "update 1:" + i).toList();
    }

    private void trade(Session session, int count) {
        for (int i = 1; i <= count; i++) {
            submit(session);
            world.runFor(i % 20 == 0 ? 5 * MS : 0);
        }
        world.runFor(100 * MS);
    }

    private static void sendUnknownRequest(Link trunk) {
        var header = new MessageHeaderEncoder();
        MutableDirectBuffer frame = trunk.claim(64);
        frame.putInt(0, 1); // The trunk's only strand.
        int end = new QueryOrderEncoder()
                .wrapAndApplyHeader(frame, Integer.BYTES, header)
                .limit();
        header.templateId(9999);
        trunk.commit(end);
        trunk.flush();
    }

    private void submit(Session session) {
        var order = new Action();
        order.account = 1;
        order.instrument = 1;
        order.clientId.setText("o" + ++ids);
        order.side = Side.SELL;
        order.timeInForce = TimeInForce.IOC;
        order.quantity = 1;
        order.price = 100;
        session.submit(ids, order, false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        Objects.requireNonNull(cores.get(session)).loop().wake();
    }

    private final class Core implements Duty {
        final List<Link> sockets = new ArrayList<>();
        long frames;
        private @Nullable FakeLoop loop;
        private @Nullable GatewayCore core;

        Core() {
            loop = (FakeLoop) process.spawn("core", own -> {
                core = new GatewayCore(
                        venue.venue, uplink, new Logins(), new SharedLimits(uplink.settings), new Counting(own, this));
                return this;
            });
            world.runFor(20 * MS);
        }

        Session logOn(int number, Onlooker client) {
            var login = Objects.requireNonNull(core().authenticate(SimulatedVenue.KEY));
            Session session = core().open(login, number, List.of(), client);
            cores.put(session, this);
            world.runFor(20 * MS);
            return session;
        }

        Onlooker watch() {
            var feed = new Onlooker();
            logOn(0, feed).feed.subscribe(1, new int[] {1}, List.of(), false);
            world.runFor(20 * MS);
            return feed;
        }

        @Override
        public long work(long nowNs) {
            return core().work(nowNs);
        }

        FakeLoop loop() {
            return Objects.requireNonNull(loop);
        }

        private GatewayCore core() {
            return Objects.requireNonNull(core);
        }
    }

    /** Counts the connections that open, and their frames. */
    private static final class Counting implements ForwardingLoop {
        private final Loop loop;

        private final Core core;

        Counting(Loop loop, Core core) {
            this.core = core;
            this.loop = loop;
        }

        @Override
        public Loop loop() {
            return loop;
        }

        @Override
        public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
            return loop.connect(address, maxFrameLength, new LinkHandler() {
                @Override
                public void onOpen(Link link) {
                    core.sockets.add(link);
                    handler.onOpen(link);
                }

                @Override
                public void onFrame(Link link, DirectBuffer frame, int length) {
                    core.frames++;
                    handler.onFrame(link, frame, length);
                }

                @Override
                public void onClosed(Link link) {
                    handler.onClosed(link);
                }
            });
        }
    }
}
