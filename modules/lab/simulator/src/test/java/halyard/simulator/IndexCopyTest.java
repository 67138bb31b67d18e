package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.runtime.Disk;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An old shard's index comes from a peer, since the whole log would take too long. Each story ends with every ID resubmitted to it. */
final class IndexCopyTest extends Scenario {
    @BeforeEach
    void growOld() {
        for (int i = 0; i < 200; i++) {
            send(north, 29);
            trade(north, 1);
        }
        world.runFor(5 * SECOND);
    }

    @ParameterizedTest
    @ValueSource(strings = {Doctor.FIRST_SLICE, "ranges", "ids-.*|ranges|seed"})
    void lostFilesAreFetched(String pattern) {
        restartNorthWithout(pattern);
        awaitNorthsLeadWithASlowIndexer();
    }

    @Test
    void aSliceThatBadMemoryMadeWrongIsNotTaken() {
        letNorthFetchWhileSouthsSliceIsWrong();
        assertThat(timesLogged("ID indexes differ")).isOne();
    }

    @Test
    void norIsItWhileTheThirdReplicaIsAway() {
        west.kill();
        letNorthFetchWhileSouthsSliceIsWrong();
        assertThat(timesLogged("took a peer's ids-")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAreWrongRanges(boolean thirdIsAway) {
        if (thirdIsAway) {
            west.kill();
        }
        Doctor.ranges(south.disk);

        restartNorthWithout("ranges");
        north.loop().setWorkerLatency("pages", 200 * MS, 200 * MS);
        world.runFor(10 * SECOND);

        assertThat(timesLogged("took a peer's ranges")).isZero();
        assertThat(timesLogged("ID indexes differ")).isEqualTo(thirdIsAway ? 0 : 1);
        Doctor.ranges(south.disk);
        venue.healEverything();
        runUntil("North's lead", 60 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }

    private void letNorthFetchWhileSouthsSliceIsWrong() {
        Doctor.firstSlice(south.disk);
        restartNorthWithout(Doctor.FIRST_SLICE);
        north.loop().setWorkerLatency("index", 200 * MS, 200 * MS);
        world.runFor(3 * SECOND);
        Doctor.firstSlice(south.disk);
        venue.healEverything();
        runUntil("North's lead", 60 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }

    private void restartNorthWithout(String pattern) {
        north.kill();
        Disk history = north.ownFolder().folder("history");
        List<String> lost =
                history.list().stream().filter(name -> name.matches(pattern)).toList();
        assertThat(lost).isNotEmpty();
        lost.forEach(history::delete);

        north.startIfDown();
    }

    @Test
    void anEmptiedReplicaIndexesOnlyTheLatestEvents() {
        restartWith(north, FakeDisk::wipe);

        awaitNorthsLeadWithASlowIndexer();
    }

    private void awaitNorthsLeadWithASlowIndexer() {
        north.loop().setWorkerLatency("index", 200 * MS, 200 * MS);
        north.loop().setWorkerLatency("pages", 3 * SECOND, 3 * SECOND);
        runUntil("South's lead", 3 * SECOND, () -> south.isIn(Phase.PRIMARY));
        runUntil("North's lead", 25 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }
}
