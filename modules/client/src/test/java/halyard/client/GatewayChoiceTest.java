package halyard.client;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.sbe.SiteCode;
import halyard.fakeruntime.KnownBug;
import halyard.orders.ActionKind;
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
        scene.start().client.cancelOnDisconnect(3000);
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
        var stakes = new Stakes();
        stakes.startCounting();
        for (int orderId = 1; orderId < Stakes.PILE; orderId++) {
            stakes.onAck(0, rested(orderId));
        }
        assertThat(stakes.nextCheck()).isNull();

        stakes.onAck(0, rested(Stakes.PILE));
        Stakes.Check check = Objects.requireNonNull(stakes.nextCheck());
        Ack newer = rested(Stakes.PILE + 1);
        stakes.onAck(0, newer);
        check.onWholeList();

        var first = BitSet.valueOf(new long[] {1});
        assertThat(stakes.nextCheck()).isNull();
        assertThat(stakes.hasOrdersOnlyIn(first, new BitSet())).isTrue();
        newer.openQuantity = 0;
        stakes.onAck(0, newer);
        assertThat(stakes.hasOrdersOnlyIn(first, new BitSet())).isFalse();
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
        scene.north.onQuery = request -> scene.north.openOrder(request, 2, "far", true);
        scene.start().client.cancelOnDisconnect(3000);
        scene.order("near");
        scene.run(100);
        scene.north.queries.clear();
    }

    @Test
    void aShardWithOrdersFromBeforeARestartOutweighsTwoWithout() {
        var stakes = new Stakes();
        stakes.startCounting();
        stakes.onInherited(2);

        assertThat(stakes.worthOf(BitSet.valueOf(new long[] {0b100})))
                .isGreaterThan(stakes.worthOf(BitSet.valueOf(new long[] {0b011})));
    }

    /** An earlier program has left its only order on shard 1. */
    @Test
    void afterARestartItKnowsWhichOfItsShardsStillHaveOrders() {
        var saved = new Cursors(
                ScriptedGateway.VENUE_ID, List.of(new Cursors.Shard(0, 1, 2, 0, 1), new Cursors.Shard(1, 1, 1, 0, 1)));
        scene.north.onQuery = request -> scene.north.openOrder(request, 2, "earlier", true);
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
        assertThat(north.queries).hasSizeBetween(30, 60);

        north.onQuery = request -> {
            north.fill("filled", 100, true, false);
            north.openOrder(request, 1, "filled", false);
            north.openOrder(request, 2, "open", true);
        };
        scene.run(2000);
        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
    }

    /** No gateway reaches every shard, so none can list the order on shard 1. */
    @Test
    @KnownBug("restart-forgets-stakes")
    void aProgramThatStartsDuringTheCutGoesToItsOrdersToo() {
        var saved = new Cursors(
                ScriptedGateway.VENUE_ID, List.of(new Cursors.Shard(0, 1, 2, 0, 1), new Cursors.Shard(1, 1, 1, 0, 1)));
        scene.north.onQuery = request -> scene.north.reject(request, 0, SiteCode.NONE);
        scene.start(settings -> settings.withCursors(saved)).client.cancelOnDisconnect(3000);

        leaveEachShardToOneSite();

        assertThat(scene.visits).containsExactly(NORTH, SOUTH);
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

    @Test
    void itsOwnLateLogonDoesNotStopTheClientButARivalAfterItDoes() {
        scene.north.holdsNextLogon = true;
        scene.start().run(4000);
        scene.north.readHeldLogon();
        scene.run(5000);
        assertThat(scene.visits).containsExactly(SOUTH, NORTH, SOUTH, NORTH);

        scene.north.supersede();
        scene.run(10);

        assertThat(scene.client.isClosed()).isTrue();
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
