package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** North dies while South is far behind. */
final class LaggingStandbyTest extends Scenario {
    private static final int WINDOW = 1024;

    @Test
    void westLeadsAtOnceAndSouthTakesTheShardOnceItHasCaughtUp() {
        leaveSouthBehindAndLoseNorth();
        join(south, west);

        assertThat(Site.owning(trade(south, 1).epoch())).isEqualTo(Site.WEST);
        assertThat(timesLogged("gives up epoch")).isZero();

        runUntil("South's turn", 6 * SECOND, () -> south.isIn(Phase.PRIMARY));
    }

    @Test
    void theBacklogCrossesManyWindowsInEachRoundTrip() {
        long lacking = leaveSouthBehindAndLoseNorth();
        west.loop().setSendWindow(WINDOW);
        join(south, west);
        runUntilLogged(west, "leads epoch");
        long fromNs = world.nowNs();

        runUntilLogged(west, "acks resume");

        assertThat(lacking / WINDOW).isGreaterThan(8);
        assertThat(world.nowNs() - fromNs).isLessThan(3 * 70 * MS);
    }

    @Test
    void acksResumeWithinTwoSecondsWhenSouthLacksManyTimesWhatANearSiteKeepsOfItsJournal() {
        loseNorthAfterALongCut();
        long fromNs = world.nowNs();
        Action order = send(west, 1).get(0);
        world.runUntil(() -> venue.ackOf(order) != null, 60 * SECOND);

        assertThat((world.nowNs() - fromNs) / MS).as("ms without an ack").isLessThanOrEqualTo(2000);
    }

    @Test
    void theFirstAckAfterThatDoesNotDependOnWestsDisk() {
        loseNorthAfterALongCut();
        Action order = send(west, 1).get(0);
        runUntil("the ack", 60 * SECOND, () -> venue.ackOf(order) != null);
        venue.acceptLoss(); // The ledger can't follow an override.
        venue.clients.forEach(SimulatedClient::leave);

        restartKeeperOf(west);
        restartWith(west, FakeDisk::wipe);
        world.runFor(3 * SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();

        runUntil("the resume", 10 * SECOND, () -> south.isIn(Phase.PRIMARY));
        assertThat(south.replica().position())
                .isGreaterThanOrEqualTo(
                        Objects.requireNonNull(venue.ackOf(order)).position());
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void aConnectionThatBreaksDuringTheCopyLosesNothing() {
        leaveSouthBehindAndLoseNorth();
        west.loop().setSendWindow(WINDOW);
        join(south, west);
        Action order = send(west, 1).get(0);
        runUntilLogged(west, "leads epoch");
        world.runFor(40 * MS);

        network.resetLinksOf(south.loop());

        runUntil("the ack", 2 * SECOND, () -> venue.ackOf(order) != null);
    }

    @Test
    void aStandbyWhoseMatcherIsStuckStillMakesEntriesFinal() {
        south.loop().setWorkerLatency("history-index", 4 * SECOND, 4 * SECOND);
        while (west.replica().matchedOffset() - south.replica().matchedOffset() < 6 * 1024) {
            longestPauseWhileTrading(north, 20 * MS);
        }
        assertThat(journal(south).end()).isGreaterThanOrEqualTo(journal(west).end());
        world.after(50 * MS, () -> venue.losePower(Site.NORTH));

        assertThat(longestPauseWhileTrading(west, SECOND)).isLessThan(300 * MS);
        assertThat(west.isIn(Phase.PRIMARY)).isTrue();
        south.loop().setWorkerLatency("history-index", MS, MS);
    }

    private void loseNorthAfterALongCut() {
        isolate(south);
        longestPauseWhileTrading(north, 15 * SECOND);
        west.loop().setSendWindow(WINDOW);
        venue.losePower(Site.NORTH);
        join(south, west);
    }

    /** Returns the bytes that South lacks. */
    private long leaveSouthBehindAndLoseNorth() {
        cut(north, south);
        cut(south, west);
        while (journal(west).end() - journal(south).end() < 10 * 1024) {
            longestPauseWhileTrading(north, 20 * MS);
        }
        world.runFor(SECOND);
        venue.losePower(Site.NORTH);
        world.runFor(200 * MS);
        return journal(west).end() - journal(south).end();
    }
}
