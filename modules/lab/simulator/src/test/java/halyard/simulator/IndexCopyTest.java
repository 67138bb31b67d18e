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
    @ValueSource(strings = {"ids-0+-.*-slice-0+-.*", "ranges", "ids-.*|ranges|seed"})
    void lostFilesAreFetched(String pattern) {
        north.kill();
        Disk history = north.ownFolder().folder("history");
        List<String> lost =
                history.list().stream().filter(name -> name.matches(pattern)).toList();
        assertThat(lost).isNotEmpty();
        lost.forEach(history::delete);

        north.startIfDown();

        awaitNorthsLeadWithASlowIndexer();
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
