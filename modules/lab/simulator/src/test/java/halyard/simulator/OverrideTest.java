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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void oneThatIsWithdrawnNeverTakesEffect() {
        cut(south, west);
        resume();
        assertThat(withdraw()).isZero();

        network.heal();

        assertNoAckFor(send(west, 1), 5 * SECOND);
        assertThat(incarnationOf(south) + incarnationOf(west)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 20, 40, 60, 80, 100, 120, 160, 200, 400, 760, 800, 840, 2000})
    void theAnswersToAWithdrawalAtAnyMomentStayTrue(int afterMs) {
        resume();
        world.runFor(afterMs * MS);

        int said = withdraw();
        world.runFor(3 * SECOND);

        assertThat(Math.max(incarnationOf(south), incarnationOf(west))).isEqualTo(said);
        if (said > 0) {
            restartWith(north, FakeDisk::wipe);
        }
    }

    @Test
    void onceOneIsInEffectNoNoteAsksForTheMissingSiteOrItsEmptying() {
        restartWith(west, FakeDisk::wipe);
        world.runFor(SECOND);
        resume();
        runUntil("the override", 3 * SECOND, () -> incarnationOf(south) > 0);
        slowSyncs(west, 2 * SECOND); // In place of a long history to copy.

        runUntilLogged(south, "note: resumed without north");
        runUntilLogged(west, "note: resumed without north");

        slowSyncs(west, MS);
        north.startIfDown();
        north.expectAlarm();
        runUntilLogged(north, "may have the only copy of acked actions, so move it away and keep it");
        runUntil("the shard to serve", 10 * SECOND, () -> south.isServing() && west.isServing());
        restartWith(north, FakeDisk::wipe);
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
    void aSecondOneBeginsAnEraThoughThePrimaryOfTheFirstStillLeads() {
        resume();
        runUntil("the override", 3 * SECOND, () -> south.isServing() && west.isServing());
        restartWith(north, FakeDisk::wipe);
        runUntilLogged(north, "has caught up");
        world.runFor(200 * MS);
        SimulatedReplica primary = venue.primaryOf(0).orElseThrow();
        SimulatedReplica missing = primary.equals(south) ? west : south;
        assertThat(primary.replica().epoch()).isEqualTo(incarnationOf(primary));
        isolate(missing);
        restart(north);
        world.runFor(SECOND);

        assertThat(Operator.resume(venue, north, missing.site)).isEmpty();
        assertNoAckFor(send(north, 1), 500 * MS);
        assertThat(Operator.resume(venue, primary, missing.site)).isEmpty();

        assertThat(Era.of(trade(north, 1).epoch())).isEqualTo(2);
        restartWith(missing, FakeDisk::wipe);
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

    private int withdraw() {
        return Math.max(Operator.withdrawOverride(venue, south), Operator.withdrawOverride(venue, west));
    }

    private static int incarnationOf(SimulatedReplica replica) {
        return journal(replica).state().incarnation();
    }
}
