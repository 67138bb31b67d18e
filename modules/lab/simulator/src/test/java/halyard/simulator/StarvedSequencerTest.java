package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.shardprotocol.sbe.Phase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequencer's thread gets no core, while the rest of its process runs. */
final class StarvedSequencerTest extends Scenario {
    private int epoch;

    @BeforeEach
    void noteEpoch() {
        epoch = north.replica().epoch();
    }

    @ParameterizedTest
    @ValueSource(ints = {130, 300, 550})
    void aPrimaryThatIsHeldUpKeepsItsShard(int stallMs) {
        north.loop().stall(stallMs * MS);

        assertThat(longestPauseWhileTrading(south, 2 * SECOND)).isLessThan((stallMs + 100) * MS);
        assertNoTakeover();
    }

    @Test
    void soDoesOneThatIsHeldUpForAQuarterOfTheTime() {
        for (int i = 0; i < 10; i++) {
            north.loop().stall(250 * MS);
            longestPauseWhileTrading(south, SECOND);
        }

        assertNoTakeover();
    }

    @Test
    void soDoesOneWhoseBackupsAreBothHeldUp() {
        south.loop().stall(550 * MS);
        west.loop().stall(550 * MS);

        longestPauseWhileTrading(north, 2 * SECOND);

        assertNoTakeover();
    }

    @Test
    void aSentrySpeaksAgainOnNewLinks() {
        network.resetLinksOf(south.loop());
        network.resetLinksOf(west.loop());
        healAndSettle();
        world.runFor(SECOND);
        SimulatedReplica primary = venue.primaryOf(0).orElseThrow();
        epoch = primary.replica().epoch();

        primary.loop().stall(400 * MS);
        world.runFor(SECOND);

        assertNoTakeover();
    }

    @Test
    void aPrimaryThatIsStuckIsReplacedWithinASecond() {
        north.loop().stall(3 * SECOND);

        assertThat(longestPauseWhileTrading(south, 2 * SECOND)).isLessThan(750 * MS);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void soIsOneThatHardlyEverRuns() {
        for (int i = 0; i < 5; i++) {
            north.loop().stall(300 * MS);
            world.runFor(320 * MS);
        }

        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void aFrozenPrimaryIsReplacedAsSoonAsEver() {
        north.loop().pause();

        assertThat(longestPauseWhileTrading(south, SECOND)).isLessThan(200 * MS);
    }

    @Test
    void soIsOneThatIsCutOffWhileItIsHeldUp() {
        north.loop().stall(SECOND);
        world.runFor(100 * MS);
        isolate(north);

        runUntilLogged(south, "acks resume", 200 * MS);
    }

    private void assertNoTakeover() {
        assertThat(venue.replicas).allMatch(each -> journal(each).state().promised() == epoch);
    }
}
