package halyard.client;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.SiteCode;
import halyard.orders.ActionKind;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class GatewayChoiceTest {
    private final Scene scene = new Scene();

    @Test
    void aHealthyClientStaysAtHome() {
        scene.start().run(60_000);

        assertThat(scene.visits).containsExactly(NORTH);
    }

    @Test
    void aSilentGatewayIsLeftForTheNearestAndTheClientComesHomeAgain() {
        scene.start().silence(NORTH);
        scene.run(320);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
        scene.silence(SOUTH);
        scene.run(500);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH, WEST);

        scene.world.network().unblock(3, NORTH.ordinal());
        scene.world.network().unblock(NORTH.ordinal(), 3);
        scene.run(5000);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH, WEST, NORTH);
        assertThat(scene.disconnects)
                .containsExactly(Disconnect.Cause.SILENT, Disconnect.Cause.SILENT, Disconnect.Cause.MOVED);
    }

    @Test
    void aMoveToAGatewayThatHasJustDiedEndsSoonHoweverSlowItsProbeWas() {
        scene.start();
        scene.north.reachable[0] = false;
        scene.run(1000);
        scene.north.reachable[0] = true;
        scene.north.holdsNextLogon = true;
        for (int ms = 0; ms < 60_000 && scene.north.holdsNextLogon; ms++) {
            scene.run(1);
        }
        scene.run(1500);
        scene.north.readHeldLogon();
        for (int ms = 0; ms < 60_000 && scene.disconnects.size() < 2; ms++) {
            scene.run(1);
            scene.north.holdsNextLogon = true;
        }

        scene.run(400);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH, SOUTH);
    }

    @Test
    void aHomeThatAnswersButReachesLessIsNotGoneBackTo() {
        scene.start();
        scene.north.reachable[0] = false;
        scene.run(30_000);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);

        scene.north.reachable[0] = true;
        scene.run(3000);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH, NORTH);
    }

    @Test
    void withCancelOnDisconnectItGoesWhereItsOpenOrdersAreReached() {
        scene.north.onAttempt = scene.north::ack;
        scene.north.openQuantity = 5;
        scene.north.onQuery = scene.north::noOpenOrders;
        scene.start().client.cancelOnDisconnect(3000);
        scene.run(1);
        scene.order("filled");
        scene.submit(Scene.action(ActionKind.NEW, 1, 2, "open"));
        scene.run(100);
        scene.north.fill("filled", 100, true, false);

        scene.north.reachable[1] = false;
        scene.south.reachable[0] = false;
        scene.silence(WEST);
        scene.run(2000);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);

        scene.run(30_000);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    @Test
    void anOrderThatAnotherSessionCancelledDoesNotKeepIt() {
        restAnOrderOnEachShard();
        scene.north.onQuery = request -> scene.north.openOrder(request, 3, "unheard", true);

        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    @Test
    void anOpenOrderKeepsItAndIsCheckedEverMoreRarely() {
        restAnOrderOnEachShard();
        scene.north.onQuery = request -> scene.north.openOrder(request, 1, "near", true);

        leaveEachShardToOneSite();
        scene.run(60_000);

        assertThat(scene.visits).containsExactly(NORTH);
        assertThat(scene.north.queries).hasSizeBetween(2, 7);
    }

    @Test
    void nothingIsCheckedInATakeoverOrIfAGatewayReachesEveryShard() {
        restAnOrderOnEachShard();
        List.of(scene.north, scene.south, scene.west).forEach(gateway -> gateway.reachable[1] = false);
        scene.run(3000);
        List.of(scene.north, scene.south, scene.west).forEach(gateway -> gateway.reachable[1] = true);
        scene.run(3000);
        scene.delay(WEST, 35);

        scene.north.reachable[1] = false;
        scene.south.reachable[0] = false;
        scene.run(3000);

        assertThat(scene.visits).containsExactly(NORTH, WEST);
        assertThat(scene.north.queries).isEmpty();
    }

    @Test
    void ordersWhoseEndItNeverHeardDoNotPileUpAndNewerOnesStay() {
        var exposure = new Exposure();
        exposure.startCounting();
        for (int orderId = 1; orderId < Exposure.PILE; orderId++) {
            exposure.onAck(0, rested(orderId));
        }
        assertThat(exposure.nextCheck()).isNull();

        exposure.onAck(0, rested(Exposure.PILE));
        Exposure.Check check = Objects.requireNonNull(exposure.nextCheck());
        Ack newer = rested(Exposure.PILE + 1);
        exposure.onAck(0, newer);
        check.onWholeList();

        var first = BitSet.valueOf(new long[] {1});
        assertThat(exposure.nextCheck()).isNull();
        assertThat(exposure.hasOrdersOnlyIn(first, new BitSet())).isTrue();
        newer.openQuantity = 0;
        exposure.onAck(0, newer);
        assertThat(exposure.hasOrdersOnlyIn(first, new BitSet())).isFalse();
    }

    private static Ack rested(long orderId) {
        var ack = new Ack();
        ack.kind = ActionKind.NEW;
        ack.instrument = 1;
        ack.orderId = orderId;
        ack.openQuantity = 1;
        return ack;
    }

    private void restAnOrderOnEachShard() {
        scene.north.onAttempt = scene.north::ack;
        scene.north.openQuantity = 5;
        listOneOrderOnShard1(scene.north);
        scene.start().client.cancelOnDisconnect(3000);
        scene.run(1);
        scene.order("near");
        scene.run(100);
        scene.north.queries.clear();
    }

    @Test
    void aSilentShardOutweighsTwoWithoutOrders() {
        var exposure = new Exposure();
        exposure.startCounting();
        exposure.layOut(3);
        Objects.requireNonNull(exposure.nextCheck()).onWholeList();
        Objects.requireNonNull(exposure.nextCheck()).onWholeList();

        assertThat(exposure.worthOf(BitSet.valueOf(new long[] {0b100})))
                .isGreaterThan(exposure.worthOf(BitSet.valueOf(new long[] {0b011})));
    }

    /** An earlier program has left its only order on shard 1. */
    @Test
    void afterARestartItKnowsWhichOfItsShardsStillHaveOrders() {
        var saved = new Cursors(
                ScriptedGateway.VENUE_ID, List.of(new Cursors.Shard(0, 1, 2, 0, 1), new Cursors.Shard(1, 1, 1, 0, 1)));
        listOneOrderOnShard1(scene.north);
        scene.start(settings -> settings.withCursors(saved)).client.cancelOnDisconnect(3000);

        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    @Test
    void itAsksUntilItKnowsAndCountsNoListedOrderThatHasEndedSince() {
        ScriptedGateway north = scene.north;
        north.onQuery = request -> north.reject(request, 0, SiteCode.NONE);
        scene.start().client.cancelOnDisconnect(3000);
        scene.run(60_000);
        assertThat(north.queries).hasSizeBetween(2 * 30, 2 * 60);

        north.onQuery = request -> {
            if (north.askedInstrument != 2) {
                north.fill("filled", 100, true, false);
            }
            north.openOrder(request, north.askedInstrument == 2 ? 2 : 1, "listed", true);
        };
        scene.run(2000);
        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    /** No gateway reaches every shard, and shard 1 has the only order. */
    @Test
    void aProgramThatStartsDuringTheCutGoesToItsOrdersToo() {
        var saved = new Cursors(
                ScriptedGateway.VENUE_ID, List.of(new Cursors.Shard(0, 1, 2, 0, 1), new Cursors.Shard(1, 1, 1, 0, 1)));
        scene.north.reachable[1] = false;
        listOneOrderOnShard1(scene.north);
        scene.start(settings -> settings.withCursors(saved)).client.cancelOnDisconnect(3000);

        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    private static void listOneOrderOnShard1(ScriptedGateway gateway) {
        gateway.onQuery = request -> {
            int shard = Sharding.shardOf(gateway.askedInstrument, ScriptedGateway.SHARDS);
            if (gateway.askedInstrument == 0 || !gateway.reachable[shard]) {
                gateway.reject(request, 0, SiteCode.NONE);
            } else if (shard == 1) {
                gateway.openOrder(request, 2, "far", true);
            } else {
                gateway.noOpenOrders(request);
            }
        };
    }

    private void leaveEachShardToOneSite() {
        scene.north.reachable[1] = false;
        scene.south.reachable[0] = false;
        scene.silence(WEST);
        scene.run(2000);
    }

    @Test
    void anIsolatedSiteIsLeftWithoutWaitingOutATakeover() {
        scene.start();
        Arrays.fill(scene.north.reachable, false);
        scene.run(310);

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    @Test
    void gatewaysThatAreAllSlowToStartASessionAreNotLeftForEver() {
        scene.north.startTakesNs = 450_000_000;
        scene.south.startTakesNs = 450_000_000;
        scene.west.startTakesNs = 450_000_000;
        scene.start().run(4000);

        assertThat(scene.visits).hasSizeLessThan(5);
    }

    @Test
    void aRejectsSiteIsFollowed() {
        scene.north.onAttempt = attempt -> scene.north.reject(attempt.request(), 20, SiteCode.WEST);
        scene.west.onAttempt = scene.west::ack;
        scene.north.reachable[0] = false;
        scene.start(settings -> settings.withRetries(Retries.ALL)).order("a");
        scene.run(300);

        assertThat(scene.visits).containsExactly(NORTH, WEST);
        assertThat(scene.answers).containsExactly("1 a acked");
    }

    @Test
    void theFarSiteIsTriedLastWhicheverItIs() {
        scene.start(settings -> settings.withFarSite(SOUTH));

        scene.north.drop();
        scene.run(20);

        assertThat(scene.visits).containsExactly(NORTH, WEST);
    }

    @Test
    void twoSitesThatNameEachOtherCauseNoFlapping() {
        scene.north.onAttempt = attempt -> scene.north.reject(attempt.request(), 20, SiteCode.SOUTH);
        scene.north.reachable[0] = false;
        scene.south.reachable[1] = false;
        scene.west.reachable[1] = false;
        scene.start().order("a");
        scene.run(20_000);

        assertThat(scene.visits).containsExactly(NORTH);
    }

    @Test
    void aTakeoverMovesNobody() {
        scene.start();
        scene.north.reachable[0] = false;
        scene.run(300);
        scene.north.reachable[0] = true;
        scene.run(5000);

        assertThat(scene.visits).containsExactly(NORTH);
    }

    @Test
    void aGatewayThatTalksNonsenseIsLeft() {
        scene.start().north.garbage();
        scene.run(10);

        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.FAULTY);
        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    @Test
    void aBadKeyClosesTheClient() {
        scene.start(settings -> ClientSettings.of(settings.gateways(), NORTH, "wrong", 1))
                .run(1000);

        assertThat(scene.refusal).isEqualTo("no firm has this key");
        assertThat(scene.client.isClosed()).isTrue();
    }

    @Test
    void oneGatewayThatLacksTheKeyDoesNotCloseTheClient() {
        scene.north.key = "outdated";
        scene.start().run(5000);

        assertThat(scene.client.isClosed()).isFalse();
        assertThat(scene.visits).containsExactly(SOUTH);
    }

    @Test
    void aRivalStopsTheClient() {
        scene.start().north.supersede();
        scene.run(5000);

        assertThat(scene.refusal).isEqualTo("the session has logged on again");
        assertThat(scene.visits).containsExactly(NORTH);
    }

    /** A logon displaces nobody until it has acted. */
    @Test
    void aLogonThatItGaveUpSendsNoGenerationAndEachMoveCountsOneUp() {
        scene.north.holdsNextLogon = true;
        scene.start().run(200);
        scene.north.readHeldLogon();
        scene.run(100);
        assertThat(scene.north.generations).isEmpty();

        scene.run(5000);

        assertThat(scene.visits).containsExactly(SOUTH, NORTH);
        assertThat(scene.south.generations).containsExactly(ScriptedGateway.OFFER);
        assertThat(scene.north.generations).containsExactly(ScriptedGateway.OFFER + 1);
    }

    @Test
    void untilItHasBeenRankedItOnlyCancels() {
        scene.north.offersAtLogon = false;
        scene.start().order("early");
        scene.submit(Scene.action(ActionKind.CANCEL, 1, 1, "cancel"));
        scene.run(1);
        assertThat(scene.client.isReady()).isFalse();

        scene.north.offer();
        scene.run(1);
        scene.order("ranked");
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 early REJECTED");
        assertThat(scene.north.attemptedIds()).containsExactly("cancel", "ranked");
    }

    @Test
    void aRefusedLogonIsTriedUntilTheShardIsBack() {
        var all = List.of(scene.north, scene.south, scene.west);
        all.forEach(gateway -> gateway.awayShard = "shard 1 gives no position");
        scene.start().run(5000);
        assertThat(scene.visits).isEmpty();

        all.forEach(gateway -> gateway.awayShard = null);
        scene.run(500);

        assertThat(scene.client.isReady()).isTrue();
    }

    @Test
    void aRejectedSubscriptionIsSentAgain() {
        scene.north.confirmsSubscriptions = false;
        scene.start().client.subscribe(new Subscription(List.of(1), false, Cursors.NONE), update -> {});
        scene.loop.wake();
        scene.run(1);
        scene.north.reject(scene.north.subscribeRequest, 300, SiteCode.NONE);
        scene.run(290);
        assertThat(scene.north.subscriptions).hasSize(1);

        scene.run(20);

        assertThat(scene.north.subscriptions).hasSize(2);
    }

    @Test
    void withCancelOnDisconnectACutOffGatewayIsLeftInTimeForAFarOne() {
        scene.delay(WEST, 35);
        scene.start().client.cancelOnDisconnect(1000);
        scene.north.reachable[1] = false;
        scene.south.reachable[0] = false;
        scene.run(600);

        assertThat(scene.visits).containsExactly(NORTH, WEST);
    }

    @Test
    void withCancelOnDisconnectATakeoverThatAllSitesSeeMovesNobody() {
        scene.start().client.cancelOnDisconnect(1000);
        for (boolean reachable : new boolean[] {false, true}) {
            List.of(scene.north, scene.south, scene.west).forEach(gateway -> gateway.reachable[0] = reachable);
            scene.run(700);
        }

        assertThat(scene.visits).containsExactly(NORTH);
    }

    @Test
    void aQueryOutlivesARejectAndABrokenConnection() {
        var answers = new ArrayList<String>();
        scene.start().client.openOrders(0, 0, new Reply<>() {
            @Override
            public void onAnswer(List<RestingOrder> orders) {
                orders.forEach(order -> answers.add(order.symbol() + " " + order.clientId()));
            }

            @Override
            public void onFailure(Failure failure) {
                answers.add(failure.reason());
            }
        });
        scene.run(1);
        scene.north.reject(scene.north.queries.get(0), 0, SiteCode.NONE);
        scene.run(50);
        scene.north.openOrder(scene.north.queries.get(1), 1, "stale", false);
        scene.north.drop();
        scene.run(10);

        scene.south.openOrder(scene.south.queries.get(0), 2, "b", false);
        scene.south.openOrder(scene.south.queries.get(0), 1, "a", true);
        scene.run(1);

        assertThat(answers).containsExactly("AAA a", "BBB b");
    }
}
