package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North is lost and South has restarted without its witness, so the shard waits for an operator. */
final class OverrideTest extends Scenario {
    @BeforeEach
    void halt() {
        north.losePower();
        restart(south);
        world.runFor(2 * SECOND);
    }

    @Test
    void oneThatWasNotUsedInTimeLapses() {
        cut(south, west);
        resume();
        world.runFor(15 * SECOND);

        network.heal();

        assertNoAckFor(send(west, 1), 5 * SECOND);
        assertThat(journal(south).state().incarnation()).isZero();
    }

    @Test
    void oneEndsWhenTheMissingSiteIsBack() {
        cut(south, west);
        resume();
        north.startIfDown();
        world.runFor(100 * MS);

        network.heal();

        assertThat(Era.of(trade(west, 1).epoch())).isZero();
        assertThat(timesLogged("may no longer go on without north: it is back")).isEqualTo(2);
    }

    @Test
    void aVoterThatRestartsBeforeItHearsTheResultHasStillTakenPart() {
        resume();
        runUntil("the override", 3 * SECOND, () -> incarnationOf(south) + incarnationOf(west) > 0);
        SimulatedReplica voter = incarnationOf(south) > 0 ? west : south;

        restart(voter);
        world.runFor(3 * SECOND);

        assertThat(voter.isIn(Phase.DIVERGED)).isFalse();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void aStateFileThatIsLostAfterwardsIsRepaired() {
        resume();
        runUntil("the override", 3 * SECOND, () -> south.isServing() && west.isServing());
        restartWith(north, FakeDisk::wipe);
        healAndSettle();

        restartWith(south, disk -> disk.folder("journal").delete("state"));

        runUntilLogged(south, "has caught up");
    }

    @Test
    void anEmptiedReplicaWantsToBeToldTheEra() {
        restartWith(south, FakeDisk::wipe);
        world.runFor(500 * MS);

        assertThat(Operator.resume(venue, south, Site.NORTH, 0)).contains("--era");
        assertThat(Operator.resume(venue, west, Site.NORTH, 0)).isEmpty();
        assertNoAckFor(send(west, 1), 15 * SECOND);
    }

    private void resume() {
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
    }

    private static int incarnationOf(SimulatedReplica replica) {
        return journal(replica).state().incarnation();
    }
}
