package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long acks stop, with the shipped timeouts, and what must not stop them at all. */
final class AvailabilityTest extends Scenario {
    @Test
    void northsSilentLossPausesAcksFor300MsAtMost() {
        world.after(50 * MS, () -> venue.losePower(Site.NORTH));

        assertThat(longestPauseWhileTrading(south, 600 * MS)).isBetween(120 * MS, 300 * MS);
    }

    @Test
    void withRoundTripsTwiceAsLongThePauseIsUnderTwoSeconds() {
        network.setDelay(0, 1, 2 * MS, 25_000);
        network.setDelay(0, 2, 70 * MS, 25_000);
        network.setDelay(1, 2, 70 * MS, 25_000);
        world.runFor(SECOND);
        assertThat(timesLogged("asks for epoch")).isEqualTo(1);

        venue.losePower(Site.NORTH);

        assertThat(trade(south, 1).epoch()).isEqualTo(4);
    }

    @Test
    void aPauseOf80MsCausesNoTakeoverAndNoReject() {
        for (SimulatedReplica replica : venue.replicas) {
            for (int phaseMs = 0; phaseMs < 20; phaseMs += 4) {
                replica.loop().pause();
                List<Action> sent = send(south, 3);
                world.runFor(80 * MS);
                replica.loop().resume();
                world.runFor((200L + phaseMs) * MS);
                assertThat(sent).allMatch(order -> venue.ackOf(order) != null, "is acked");
            }
        }

        assertThat(timesLogged("asks for epoch")).isEqualTo(1);
        assertThat(clientAt(south).rejects()).isZero();
    }

    @Test
    void aCutBetweenNorthAndSouthDeposesNobodyEitherWay() {
        for (Runnable fault :
                List.<Runnable>of(() -> cut(north, south), () -> block(north, south), () -> block(south, north))) {
            fault.run();
            world.runFor(3 * SECOND);
            for (SimulatedReplica site : venue.replicas) {
                assertThat(trade(site, 1).epoch()).isEqualTo(3);
            }
            healAndSettle();
        }

        assertThat(timesLogged("asks for epoch")).isEqualTo(1);
    }

    @Test
    void aClientWhoseRequestsAreLostMovesThoughItStillGetsHeartbeats() {
        venue.gateway(Site.WEST).loop().kill();
        trade(west, 1);

        block(west, south);

        assertThat(trade(west, 1).epoch()).isEqualTo(3);
    }

    @Test
    void aPrimaryThatCanSendButNotHearStopsLeading() {
        block(south, north);
        block(west, north);
        long cutNs = world.nowNs();

        assertThat(trade(south, 1).timeNs() - cutNs).isLessThan(SECOND);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aPrimaryThatLearnsOfAHigherPromiseStopsLeading() {
        block(north, south);
        block(north, west);
        runUntilLogged(south, "asks for epoch 4");
        block(south, west);
        join(north, south);
        join(north, west);
        world.runFor(2 * SECOND);

        healAndSettle();

        assertThat(trade(north, 1).epoch()).isGreaterThan(3);
    }

    @Test
    void gatewaysLeaveAFrozenPrimaryWhoseSocketsStayOpen() {
        north.loop().pause();

        assertThat(trade(north, 1).epoch()).isEqualTo(4);
    }

    @Test
    void aFrozenWestSlowsNothing() {
        west.loop().pause();

        assertThat(longestPauseWhileTrading(north, 1500 * MS)).isLessThan(5 * MS);
    }

    @Test
    void aPrimaryWhoseDiskIsStuckHandsOver() {
        slowSyncs(north, 3 * SECOND);
        trade(south, 1);

        runUntilLogged(north, "hands epoch 3 over to south");
    }

    @Test
    void aHandoverPausesAcksFor20MsAtMost() {
        world.after(50 * MS, () -> {
            north.replica().handOver();
            north.loop().wake();
        });

        assertThat(longestPauseWhileTrading(north, 300 * MS)).isLessThanOrEqualTo(20 * MS);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aShardStaysWhereAnOperatorPutIt() {
        assertThat(Operator.handOver(venue, venue.venue, north, Site.SOUTH)).isEmpty();

        world.runFor(20 * SECOND);

        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aShardReturnsHomeOnceAndStays() {
        restart(north);
        trade(south, 1);

        world.runFor(30 * SECOND);

        assertThat(north.isIn(Phase.PRIMARY)).isTrue();
        assertThat(venue.tally.of(Milestone.TAKEOVER)).isEqualTo(3);
    }

    @Test
    void aShardReturnsHomeOnlyOnceItsEngineIsWarm() {
        restart(north);
        north.replica().setWarming(true);
        trade(south, 1);

        world.runFor(10 * SECOND);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();

        north.replica().setWarming(false);
        runUntil("the return", 6 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }

    @Test
    void aShardReturnsHomeOnlyOnceTheGatewaysReachIt() {
        north.loop().pause();
        trade(south, 1);
        block(west, north);
        world.runFor(2 * SECOND);

        north.loop().resume();
        world.runFor(10 * SECOND);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();

        network.heal();
        runUntil("the return", 2 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }

    @Test
    void aHomeThatFailsWheneverItLeadsWaitsLongerEachTime() {
        long lastWaitNs = 0;
        for (int round = 0; round < 3; round++) {
            restart(north);
            long sinceNs = world.nowNs();
            venue.await("the return", 60 * SECOND, () -> north.isIn(Phase.PRIMARY));
            assertThat(world.nowNs() - sinceNs).isGreaterThan(lastWaitNs * 3 / 2);
            lastWaitNs = world.nowNs() - sinceNs;
        }
    }

    @Test
    void everyLinkBreakingMidStreamLeavesNoGap() {
        for (int i = 1; i <= 4; i++) {
            world.after(i * 150L * MS, () -> venue.gateways.forEach(gateway -> network.resetLinksOf(gateway.loop())));
        }

        assertThat(longestPauseWhileTrading(north, SECOND)).isLessThan(SECOND / 2);
        assertThat(timesLogged("the connection broke")).isGreaterThanOrEqualTo(Site.COUNT);
    }

    @Test
    void anOverloadInWhichEveryoneReconnectsLeavesTheReplicasIdentical() {
        venue.replicas.forEach(site -> send(site, 300));
        world.runFor(20 * MS);
        for (SimulatedGateway gateway : venue.gateways) {
            gateway.loop().kill();
            gateway.startIfDown();
        }

        venue.settle();

        assertThat(venue.tally.of(Milestone.OVERLOAD_REJECT)).isPositive();
        assertThat(timesLogged("asks for epoch")).isEqualTo(1);
    }
}
