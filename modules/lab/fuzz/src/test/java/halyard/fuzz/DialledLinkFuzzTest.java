package halyard.fuzz;

import static halyard.fuzz.FuzzedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import halyard.client.ClientCore;
import halyard.client.Cursors;
import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.FeedNoticeDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.HeartbeatDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MassCancelledDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.RiskChangedDecoder;
import halyard.clientprotocol.sbe.RiskReplyDecoder;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.gateway.Gateway;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.directory.Login;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FilePartDecoder;
import halyard.shardprotocol.sbe.FreshDecoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.OrderStateDecoder;
import halyard.shardprotocol.sbe.RepeatDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.SessionsDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.ViewPageDecoder;
import halyard.shardprotocol.sbe.ViewStartDecoder;
import halyard.venue.GatewayNode;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** What a node hears on the links that it dials. An exception on any loop fails the test. */
class DialledLinkFuzzTest {
    private static final GatewayNode SECOND_GATEWAY = new GatewayNode("second", Site.NORTH, new Address("second", 1));
    private static final int[] TO_A_GATEWAY = {
        ReplicaStatusDecoder.TEMPLATE_ID,
        EventsDecoder.TEMPLATE_ID,
        RepeatDecoder.TEMPLATE_ID,
        HistoryPageDecoder.TEMPLATE_ID,
        OrderStateDecoder.TEMPLATE_ID,
        ViewStartDecoder.TEMPLATE_ID,
        ViewPageDecoder.TEMPLATE_ID,
        ShardRulesDecoder.TEMPLATE_ID,
        FreshDecoder.TEMPLATE_ID
    };
    private static final int[] TO_A_PEER = {
        ReplicaStatusDecoder.TEMPLATE_ID,
        EventsDecoder.TEMPLATE_ID,
        FilePartDecoder.TEMPLATE_ID,
        HistoryPageDecoder.TEMPLATE_ID
    };
    private static final int[] TO_A_CLIENT = {
        ListingDecoder.TEMPLATE_ID,
        LogonAcceptedDecoder.TEMPLATE_ID,
        HeartbeatDecoder.TEMPLATE_ID,
        AckDecoder.TEMPLATE_ID,
        FillReportDecoder.TEMPLATE_ID,
        InvalidDecoder.TEMPLATE_ID,
        OrderStatusReplyDecoder.TEMPLATE_ID,
        OpenOrdersDecoder.TEMPLATE_ID,
        SubscribedDecoder.TEMPLATE_ID,
        SnapshotPartDecoder.TEMPLATE_ID,
        FeedUpdateDecoder.TEMPLATE_ID,
        MassCancelledDecoder.TEMPLATE_ID,
        BustReportDecoder.TEMPLATE_ID,
        FeedNoticeDecoder.TEMPLATE_ID,
        RiskReplyDecoder.TEMPLATE_ID,
        RiskChangedDecoder.TEMPLATE_ID
    };
    /** Enough that the journal no longer reaches back to its start. */
    private static final int ORDERS_BEFORE_A_COPY = 400;

    private static @Nullable FuzzedVenue shared;

    static Stream<byte[]> gatewaySeeds() {
        return GarblingLoop.seedsFor(TO_A_GATEWAY);
    }

    static Stream<byte[]> numberClaimSeeds() {
        return GarblingLoop.seedsFor(SessionsDecoder.TEMPLATE_ID);
    }

    static Stream<byte[]> peerSeeds() {
        return GarblingLoop.seedsFor(TO_A_PEER);
    }

    static Stream<byte[]> clientSeeds() {
        return GarblingLoop.seedsFor(TO_A_CLIENT);
    }

    @MethodSource("gatewaySeeds")
    @FuzzTest(maxDuration = "1m")
    void noReplicasAnswerStopsAGateway(byte[] input) {
        runGateway(input);
    }

    @MethodSource("numberClaimSeeds")
    @FuzzTest(maxDuration = "1m")
    void noAnswerToASearchForReportsStopsAGateway(byte[] input) {
        runNumberClaim(input);
    }

    @MethodSource("peerSeeds")
    @FuzzTest(maxDuration = "1m")
    void noPeersAnswerStopsAReplica(byte[] input) {
        runPeer(input);
    }

    @MethodSource("clientSeeds")
    @FuzzTest(maxDuration = "1m")
    void noGatewaysAnswerStopsAClient(byte[] input) {
        runClient(input);
    }

    @Test
    void eachTargetHearsAllThatItsSeedsChange() {
        shared = null;
        runGateway(new byte[0]); // A session reads history only once it has some.
        assertThat(IntStream.of(TO_A_GATEWAY)).allMatch(runGateway(new byte[0])::hasHeard);
        assertThat(runNumberClaim(new byte[0]).hasHeard(SessionsDecoder.TEMPLATE_ID))
                .isTrue();
        assertThat(IntStream.of(TO_A_PEER)).allMatch(runPeer(new byte[0])::hasHeard);
        assertThat(IntStream.of(TO_A_CLIENT)).allMatch(runClient(new byte[0])::hasHeard);
    }

    private static GarblingLoop runGateway(byte[] input) {
        FuzzedVenue venue = take();
        FakeLoop gateway = venue.world.newLoop("second", 0);
        var garbling = new GarblingLoop(gateway, EventsDecoder.SCHEMA_ID, input);
        gateway.start(unused -> new Gateway(FuzzedVenue.VENUE, SECOND_GATEWAY, garbling, GatewaySettings.TINY));
        venue.world.runFor(5 * MS);
        FakeLoop client = venue.world.newLoop("client", 0);
        client.start(loop -> BusyClient.start(loop, SECOND_GATEWAY, venue.world.nowNs()));
        venue.world.runFor(150 * MS);

        assertThat(gateway.isAlive()).isTrue();
        gateway.kill();
        client.kill();
        giveBack(venue);
        return garbling;
    }

    /** A number that a FIX name could have is claimed, which reads and writes its record. */
    private static GarblingLoop runNumberClaim(byte[] input) {
        FuzzedVenue venue = take();
        FakeLoop gateway = venue.world.newLoop("second", 0);
        var garbling = new GarblingLoop(gateway, EventsDecoder.SCHEMA_ID, input);
        var core = new GatewayCore(FuzzedVenue.VENUE, Site.NORTH, garbling, GatewaySettings.TINY);
        gateway.start(unused -> core);
        venue.world.runFor(5 * MS);
        Login login = Objects.requireNonNull(core.authenticate(FuzzedVenue.KEY));
        var client = new QuietClient() {
            @Override
            public void onTick() {}

            @Override
            public void onEnded(EndCause cause, String reason) {}
        };
        core.open(login, SessionKey.FIRST_FOR_NAMES, List.of(), client);
        venue.world.runFor(150 * MS);

        assertThat(gateway.isAlive()).isTrue();
        gateway.kill();
        giveBack(venue);
        return garbling;
    }

    /** South copies a checkpoint and the history to an empty disk, and then repairs a block. */
    private static GarblingLoop runPeer(byte[] input) {
        FuzzedVenue venue = take();
        if (venue.position() < ORDERS_BEFORE_A_COPY) {
            venue.rest(ORDERS_BEFORE_A_COPY);
        }
        GarblingLoop garbling =
                venue.restartEmpty(Site.SOUTH, loop -> new GarblingLoop(loop, EventsDecoder.SCHEMA_ID, input));
        venue.world.runUntil(() -> venue.isBackup(Site.SOUTH), 2 * FuzzedVenue.SECOND);
        FakeDisk disk = venue.disks.get(Site.SOUTH.ordinal());
        disk.paths().stream()
                .filter(path -> path.startsWith("history/events"))
                .findFirst()
                .ifPresent(oldest -> disk.flipBit(oldest, 600, 0));
        venue.world.runUntil(() -> garbling.hasHeard(HistoryPageDecoder.TEMPLATE_ID), 5 * FuzzedVenue.SECOND);
        venue.world.runFor(5 * MS);

        if (!venue.isBackup(Site.SOUTH)) {
            // A well-formed lie about a length holds a copy up until it has been idle for 30 s.
            venue.restartEmpty(Site.SOUTH, loop -> loop);
        }
        giveBack(venue);
        return garbling;
    }

    private static GarblingLoop runClient(byte[] input) {
        FuzzedVenue venue = take();
        FakeLoop client = venue.world.newLoop("client", 0);
        var garbling = new GarblingLoop(client, AckDecoder.SCHEMA_ID, input);
        ClientCore core = BusyClient.start(garbling, FuzzedVenue.GATEWAY, venue.world.nowNs());
        client.start(unused -> core);
        venue.world.runFor(110 * MS);
        venue.command(BusyClient.bustAt(venue.position()));

        assertThat(Cursors.parse(core.reportCursors().toString())).isEqualTo(core.reportCursors());
        assertThat(Cursors.parse(core.feedCursors().toString())).isEqualTo(core.feedCursors());
        client.kill();
        giveBack(venue);
        return garbling;
    }

    private static FuzzedVenue take() {
        FuzzedVenue venue = FuzzedVenue.next(shared);
        shared = null;
        return venue;
    }

    private static void giveBack(FuzzedVenue venue) {
        venue.assertStillTrades();
        shared = venue;
    }
}
