package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Era;
import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** North is lost, and only a broken link keeps the others from electing. It returns while an operator overrides. */
final class OverrideOfSoundReplicasTest extends Scenario {
    @BeforeEach
    void halt() {
        cut(south, west);
        north.losePower();
        world.runFor(2 * SECOND);
    }

    @Test
    void anEraThatBothWereToldToBeginIsStoredAsAnOverride() {
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        network.heal();

        assertThat(Era.of(trade(west, 1).epoch())).isOne();
        assertThat(Era.of(Operator.withdrawOverride(venue, south))).isOne();
        assertThat(Era.of(Operator.withdrawOverride(venue, west))).isOne();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void oneThatIsWithdrawnDuringItsElectionTellsOfTheEraThatFollows() {
        int said = promiseAfterAWithdrawalDuringTheElection();

        assertThat(Era.of(trade(west, 1).epoch())).isEqualTo(Era.of(said));
    }

    @Test
    @KnownBug("withdrawn-override-uses-era")
    void andUsesUpNoEra() {
        promiseAfterAWithdrawalDuringTheElection();

        assertThat(Era.of(trade(west, 1).epoch())).isZero();
    }

    private int promiseAfterAWithdrawalDuringTheElection() {
        Operator.resume(venue, south, Site.NORTH);
        Operator.resume(venue, west, Site.NORTH);
        network.heal();
        runUntilLogged(south, "asks for epoch 1000000");
        return Math.max(Operator.promiseAfterWithdrawal(venue, south), Operator.promiseAfterWithdrawal(venue, west));
    }

    @ParameterizedTest
    @EnumSource(names = {"SOUTH", "WEST"})
    void oneThatWasToldAloneBeginsNoEra(Site told) {
        assertThat(Operator.resume(venue, venue.replica(told, 0), Site.NORTH)).isEmpty();
        network.heal();

        assertThat(Era.of(trade(west, 1).epoch())).isZero();
    }
}
