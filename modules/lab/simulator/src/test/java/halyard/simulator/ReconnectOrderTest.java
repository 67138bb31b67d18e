package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that a session sent on a connection that it has left is sequenced behind the next connection's actions. */
final class ReconnectOrderTest extends PlainScenario {
    @Test
    void anAttemptOnItsWayToThePrimary() {
        PlainClient old = logOnWithOrder(Site.WEST);
        PlainClient next = logOn(Site.SOUTH);
        run(200);

        old.replace("first", "order");
        old.close();
        next.replace("second", "order");

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void anAttemptInThePausedGatewaysSocket() {
        PlainClient old = logOnWithOrder(Site.SOUTH);
        venue.gateway(Site.SOUTH).loop().pause();
        old.replace("first", "order");
        run(300);

        PlainClient next = logOn(Site.NORTH);
        next.replace("second", "order");
        next.awaitAnswer("second");
        venue.gateway(Site.SOUTH).loop().resume();

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void anAttemptThatWaitedOutATakeoverInThePausedGatewaysSocket() {
        PlainClient old = logOnWithOrder(Site.WEST);
        venue.gateway(Site.WEST).loop().pause();
        network.block(NORTH, WEST);
        old.cancelAll("first");
        PlainClient next = logOn(Site.SOUTH);
        next.replace("second", "order");
        next.awaitAnswer("second");

        venue.replica(Site.NORTH, 0).kill();
        run(600);
        venue.gateway(Site.WEST).loop().resume();

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void attemptsThatTheNetworkHeldOnAClosedConnection() {
        PlainClient old = logOnWithOrder(Site.NORTH);
        network.block(old.zone, NORTH);
        old.replace("first", "order");
        old.reduce("reduce", "order", 0);
        old.cancelAll("all");
        run(300);
        old.close();

        PlainClient next = logOn(Site.SOUTH);
        next.replace("second", "order");
        next.awaitAnswer("second");
        network.heal();

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void anOrderThatTheNetworkHeldPastAMassCancelWhoseNewsWasLost() {
        PlainClient old = logOnWithOrder(Site.WEST);
        network.block(NORTH, WEST);
        network.block(old.zone, WEST);
        old.buy("first");
        run(300);
        old.close();
        PlainClient next = logOn(Site.SOUTH);
        next.cancelAll("all");
        assertThat(next.awaitAnswer("all")).isEqualTo("all swept 1");

        venue.replica(Site.NORTH, 0).kill();
        run(1500);
        network.heal();
        run(3000);

        assertThat(next.heard).noneMatch(line -> line.startsWith("first"));
    }

    /** The handover comes just before the reduce reaches North, some 35 ms after it was sent. */
    @ParameterizedTest
    @ValueSource(longs = {30, 32, 34})
    void aReduceThatAHandoverKeptForAClosedConnection(long handoverMs) {
        PlainClient old = logOnWithOrder(Site.WEST);
        run(200);
        long handoverNs = world.nowNs() + handoverMs * SimulatedVenue.MS;
        old.reduce("first", "order", 0);
        run(5);
        old.close();

        PlainClient next = logOn(Site.SOUTH);
        next.replace("second", "order");
        next.awaitAnswer("second");
        world.runFor(handoverNs - world.nowNs());
        venue.replica(Site.NORTH, 0).replica().handOver();
        venue.replica(Site.NORTH, 0).loop().wake();

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void theNewConnectionIsNotShedForTheOldOne() {
        PlainClient old = logOnWithOrder(Site.SOUTH);
        old.close();

        PlainClient next = logOnAtOnce(Site.WEST);
        next.reduce("reduce", "order", 0);

        assertThat(next.awaitAnswer("reduce")).isEqualTo("reduce RESTED");
    }

    @Test
    void norOverASlowLink() {
        network.setDelay(NORTH, WEST, 120 * SimulatedVenue.MS, 0);
        run(2000);

        theNewConnectionIsNotShedForTheOldOne();
    }

    @Test
    void norIfItIsSlowerStill() {
        network.setDelay(NORTH, WEST, 160 * SimulatedVenue.MS, 0);
        run(150_000); // Until the link has forgotten its quicker trips.

        theNewConnectionIsNotShedForTheOldOne();
    }

    /** The old connection's last action is final only after the move, since North never syncs it. */
    @Test
    void aSessionThatMovesDuringATakeoverIsNotHeldUpByItsOwnLastAction() {
        PlainClient old = logOnWithOrder(Site.NORTH);
        run(200);
        Scenario.slowSyncs(venue.replica(Site.NORTH, 0), SimulatedVenue.SECOND);
        long end = venue.replica(Site.SOUTH, 0).replica().journal().end();
        old.replace("first", "order");
        venue.await(
                "its batch",
                SimulatedVenue.SECOND,
                () -> venue.replica(Site.SOUTH, 0).replica().journal().end() > end);
        network.cut(NORTH, Site.SOUTH.ordinal());
        network.cut(NORTH, WEST);
        venue.replica(Site.NORTH, 0).loop().pause();
        old.close();
        run(50);
        PlainClient next = logOnAtOnce(Site.SOUTH);
        next.awaitAnswer("first");
        run(150);

        next.replace("second", "order");
        run(90);

        assertThat(next.heard).endsWith("second RESTED");
    }

    @Test
    void norIsItsMassCancel() {
        logOnWithOrder(Site.SOUTH).close();

        PlainClient next = logOnAtOnce(Site.WEST);
        next.cancelAll("all");

        assertThat(next.awaitAnswer("all")).isEqualTo("all swept 1");
    }

    /** Its later actions come before and after its first has reached the primary. */
    @ParameterizedTest
    @ValueSource(longs = {0, 20, 45, 60, 90})
    void theNewConnectionsFirstActionsKeepTheirOrder(long pauseMs) {
        logOnWithOrder(Site.SOUTH).close();

        PlainClient next = logOnAtOnce(Site.WEST);
        next.reduce("1", "order", 0);
        run(pauseMs);
        next.reduce("2", "order", 0);
        next.cancelAll("3");
        run(2000);

        assertThat(next.heard)
                .containsExactly("order RESTED", "1 RESTED", "2 RESTED", "order MASS_CANCEL", "3 swept 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aYoungConnectionThatWasLeftIsStillPassed(boolean closeIsLost) {
        PlainClient next = logOnWithOrder(Site.SOUTH);
        next.close();
        run(200);
        PlainClient old = logOnAtOnce(Site.WEST);
        old.reduce("first", "order", 0);
        old.cancelAll("all");
        run(1);
        if (closeIsLost) {
            network.block(old.zone, WEST);
        }
        old.close();

        next = logOn(Site.SOUTH);
        next.replace("second", "order");

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void anOlderConnectionThatStaysOpenIsStillPassed() {
        PlainClient old = logOnWithOrder(Site.WEST);
        PlainClient next = logOn(Site.SOUTH);
        run(200);

        old.reduce("first", "order", 0);
        next.replace("second", "order");

        assertOnlyTheSecondIsSequenced(next);
    }

    @Test
    void twoSharersBothTrade() {
        PlainClient one = share(Site.NORTH);
        PlainClient other = share(Site.SOUTH);

        for (int i = 0; i < 40; i++) {
            PlainClient sender = i % 2 == 0 ? one : other;
            sender.buy("o" + i);
            assertThat(sender.awaitAnswer("o" + i)).endsWith("RESTED");
        }
    }

    @Test
    void aReduceKeepsItsDeadline() {
        PlainClient client = logOnWithOrder(Site.NORTH);

        client.reduce("late", "order", 1);

        assertThat(client.awaitAnswer("late")).isEqualTo("late OVERLOAD");
    }

    private void assertOnlyTheSecondIsSequenced(PlainClient next) {
        run(3000);
        assertThat(next.heard).containsExactly("second RESTED");
    }
}
