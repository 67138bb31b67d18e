package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.adapter.feed.FeedKeeper;
import halyard.adapter.feed.FeedService;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.FeedSettings;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import halyard.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Subscribers of feed nodes in South, of which the second follows the first. */
final class FeedNodeTest {
    private static final long MS = 1_000_000;
    private static final int CUT_OFF_ZONE = 4;
    private static final Address RELAY = new Address("first", 1);

    private final FakeWorld world = new FakeWorld(7);
    private final List<String> log = new ArrayList<>();
    private final SimulatedVenue venue = new SimulatedVenue(world, 1, 1, line -> log.add(line.text()));
    private final Session trader;
    private final FeedNode first;
    private int sold;

    FeedNodeTest() {
        venue.awaitAllServing();
        FakeLoop loop = world.newLoop("gateway", Site.NORTH.ordinal());
        GatewayCore gateway = newCore(Site.NORTH, loop);
        loop.start(self -> gateway);
        first = new FeedNode("first", RELAY, null);
        trader = logOn(gateway, 1, new Onlooker());
    }

    @Test
    void itSendsNothingThatItsRoleForbids() {
        first.subscribe(List.of());

        var answers = new ArrayList<String>();
        first.worker
                .names
                .ofInstruments(9999)
                .check(
                        0,
                        first.worker.context.loop().nanoTime() + 1500 * MS,
                        () -> answers.add("denied"),
                        cause -> answers.add("retry"));
        world.runFor(200 * MS);

        assertThat(log).noneMatch(line -> line.contains("needs the credentials"));
        assertThat(answers).containsExactly("denied");
    }

    @Test
    void snapshotsAndRecentCursorsAreServedFromMemory() {
        sell(1, 20);
        first.subscribe(List.of());
        long before = trader.reports.position(0);
        sell(1, 30);
        long sent = first.hub.sent();

        Onlooker resumed = first.subscribe(List.of(new Cursor(0, before, 0)));
        assertThat(resumed.heard).isEqualTo(updates(21, 50));
        assertThat(first.hub.sent() - sent).isEqualTo(30);

        Onlooker fresh = first.subscribe(List.of());
        assertThat(first.hub.sent() - sent).isGreaterThan(30);
        sell(2, 5);
        sell(1, 1);
        world.runFor(2500 * MS);
        assertThat(fresh.orders).hasSize(50).doesNotHaveDuplicates();
        assertThat(fresh.heard).isEqualTo(updates(51, 51));
        assertThat(fresh.idle).endsWith("1:51");
    }

    @Test
    void oneThatStallsUntilTheLogHasMovedOnGoesOnWithNoGap() {
        Onlooker stalled = first.subscribe(List.of());
        Onlooker other = first.subscribe(List.of());
        sell(1, 10);
        stalled.backlog = GatewaySettings.DEFAULT.streamBacklogBytes() / 4;
        sell(1, 1000);
        assertThat(stalled.heard).isEqualTo(updates(1, 10));
        assertThat(other.heard).isEqualTo(updates(1, 1010));

        stalled.backlog = 0;
        sell(1, 500);
        assertThat(stalled.heard).isEqualTo(updates(1, 1510));
    }

    @Test
    void aBookThatIsTooLargeToKeepStillHasItsSnapshot() {
        Onlooker early = first.subscribe(List.of());
        int orders = (int) FeedSettings.TINY.orders() + 10;
        sell(1, orders);

        assertThat(first.subscribe(List.of()).orders).hasSize(orders);
        assertThat(early.heard).isEqualTo(updates(1, orders));
    }

    @Test
    void aFollowerTurnsToTheReplicasWhenItsNodeFreezes() {
        sell(1, 5);
        Onlooker subscriber = new FeedNode("second", null, RELAY).subscribe(List.of());
        sell(1, 5);
        assertThat(subscriber.heard).isEqualTo(updates(6, 10));

        first.keeper.pause();
        sell(1, 5);
        assertThat(subscriber.heard).isEqualTo(updates(6, 10));
        world.runFor(4000 * MS);
        sell(1, 5);
        assertThat(subscriber.heard).isEqualTo(updates(6, 20));
    }

    @Test
    void andWhenThatNodeReachesNoEngine() {
        sell(1, 5);
        Stream.of(Site.values()).forEach(site -> world.network().cut(CUT_OFF_ZONE, site.ordinal()));
        var relay = new Address("cut-off", 1);
        new FeedNode("cut-off", CUT_OFF_ZONE, relay, null).hub.countViewers(1);
        var follower = new FeedNode("second", CUT_OFF_ZONE + 1, null, relay);
        follower.subscribe(List.of());

        world.runFor(15_000 * MS);
        long sent = follower.hub.sent();

        assertThat(follower.subscribe(List.of()).orders).hasSize(5);
        assertThat(follower.hub.sent()).isGreaterThan(sent);
    }

    @Test
    void aFeedFromNowHasNothingThatWasAckedBefore() {
        var subscriber = new Onlooker();
        Session session = logOnInWest(0, subscriber);

        world.after(20 * MS, () -> session.feed.subscribe(1, new int[] {1}, List.of(), false));
        sell(1, 1);
        sell(1, 1);
        world.runFor(2000 * MS);

        assertThat(subscriber.heard).isEqualTo(updates(3, 3));
    }

    @Test
    void itHasWhatItsOwnConnectionSentRightBehindIt() {
        var subscriber = new Onlooker();
        Session session = logOnInWest(2, subscriber);

        session.feed.subscribe(1, new int[] {1}, List.of(), false);
        sell(session, 1, 1);
        world.runFor(2000 * MS);

        assertThat(subscriber.heard).containsExactlyInAnyOrder("ack s2", "update 1:2");
    }

    @Test
    void inACutItIsRejectedAndStartsAtTheAnswerToTheNextOne() {
        var subscriber = new Onlooker();
        Session session = logOnInWest(0, subscriber);
        var answered = new ArrayList<Long>();
        subscriber.whenSubscribed = answered::add;
        Stream.of(Site.NORTH, Site.SOUTH).forEach(site -> world.network().cut(Site.WEST.ordinal(), site.ordinal()));
        sell(1, 1);

        session.feed.subscribe(1, new int[] {2}, List.of(), false);
        session.feed.subscribe(2, new int[] {1}, List.of(), false);
        world.runFor(1100 * MS);
        assertThat(answered).containsExactly(1L);
        assertThat(subscriber.heard).containsExactly("reject UNREACHABLE");
        subscriber.heard.clear();
        world.network().heal();
        world.runFor(5000 * MS);
        session.feed.subscribe(3, new int[] {1}, List.of(), false);
        subscriber.awaitSubscribed(world);
        sell(1, 1);
        world.runFor(1000 * MS);

        assertThat(subscriber.heard).isEqualTo(updates(3, 3));
    }

    @Test
    void aFeedNodeServesItFromMemory() {
        first.subscribe(List.of());
        sell(1, 5);
        var subscriber = new Onlooker();
        logOn(first.worker, 0, subscriber).feed.subscribe(1, new int[] {1}, List.of(), false);
        world.runFor(20 * MS);
        long sent = first.hub.sent();

        sell(1, 5);

        assertThat(subscriber.heard).isEqualTo(updates(6, 10));
        assertThat(first.hub.sent() - sent).isEqualTo(10);
    }

    /** After one order. */
    private Session logOnInWest(int number, Onlooker client) {
        FakeLoop loop = world.newLoop("far", Site.WEST.ordinal());
        GatewayCore far = newCore(Site.WEST, loop);
        loop.start(self -> far);
        sell(1, 1);
        world.runFor(2000 * MS);
        Session session = logOn(far, number, client);
        world.runFor(500 * MS);
        return session;
    }

    private static List<String> updates(int from, int to) {
        return IntStream.rangeClosed(from, to)
                .mapToObj(sequence -> "update 1:" + sequence)
                .toList();
    }

    private void sell(int instrument, int count) {
        sell(trader, instrument, count);
    }

    private void sell(Session seller, int instrument, int count) {
        for (int left = count; left > 0; left--) {
            var order = new Action();
            order.account = 1;
            order.instrument = instrument;
            order.clientId.setText("s" + ++sold);
            order.side = Side.SELL;
            order.price = 100;
            order.quantity = 1;
            seller.submit(sold, order, false, seller.deadlineFromNow());
            if (left % 50 == 1) {
                world.runFor(70 * MS);
            }
        }
    }

    private GatewayCore newCore(Site site, Loop loop) {
        return new GatewayCore(venue.venue, site, loop, GatewaySettings.DEFAULT);
    }

    private static Session logOn(GatewayCore core, int number, Onlooker client) {
        return core.open(Objects.requireNonNull(core.authenticate(SimulatedVenue.KEY)), number, List.of(), client);
    }

    /** Its keeper and one worker. */
    private final class FeedNode {
        final FeedHub hub = new FeedHub(FeedSettings.TINY, 1);
        final FakeLoop keeper;
        final GatewayCore worker;

        FeedNode(String name, @Nullable Address relay, @Nullable Address upstream) {
            this(name, Site.SOUTH.ordinal(), relay, upstream);
        }

        FeedNode(String name, int zone, @Nullable Address relay, @Nullable Address upstream) {
            keeper = world.newLoop(name, zone);
            keeper.setRole(Role.FEED);
            keeper.start(loop -> new FeedKeeper(
                    new FeedService(hub, 1, null, relay, upstream), loop, () -> newCore(Site.SOUTH, loop)));
            hub.startKeeper(() -> keeper);
            hub.trades.want();
            FakeLoop loop = world.newLoop(name + "-worker", zone);
            loop.setRole(Role.FEED);
            worker = newCore(Site.SOUTH, loop);
            worker.feeds.use(hub);
            loop.start(self -> worker);
            world.runFor(300 * MS);
        }

        /** To instrument 1, with a snapshot if there is no cursor. */
        Onlooker subscribe(List<Cursor> cursors) {
            var client = new Onlooker();
            logOn(worker, 0, client).feed.subscribe(1, new int[] {1}, cursors, true);
            world.runFor(400 * MS);
            return client;
        }
    }
}
