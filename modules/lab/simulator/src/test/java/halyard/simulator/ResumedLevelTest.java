package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.FeatureLevel;
import halyard.orders.Site;
import halyard.runtime.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 has lost its folder in every site, and an operator has it begin again without West. */
final class ResumedLevelTest {
    @Test
    void itTakesTheLevelOfItsEnginesOtherShard() {
        assertThat(levelAfterTheResume(2, 2)).isEqualTo(FeatureLevel.CURRENT);
    }

    @Test
    void orThatOfAnotherEnginesShard() {
        assertThat(levelAfterTheResume(2, 1)).isEqualTo(FeatureLevel.CURRENT);
    }

    @Test
    void orItsOwnIfNoShardHasAFolder() {
        assertThat(levelAfterTheResume(1, 1)).isEqualTo(FeatureLevel.CURRENT);
    }

    private static int levelAfterTheResume(int shards, int shardsInAnEngine) {
        var world = new FakeWorld(7);
        var venue = new SimulatedVenue(world, shards, shardsInAnEngine, 1, ReplicaSettings.tiny(), line -> {});
        world.runFor(3 * SECOND);
        venue.acceptLoss();
        for (Site site : Site.values()) {
            SimulatedReplica replica = venue.replica(site, 0);
            replica.tamper(disk -> empty(replica.ownFolder()));
        }
        List<SimulatedReplica> pair = List.of(venue.replica(Site.NORTH, 0), venue.replica(Site.SOUTH, 0));
        pair.forEach(SimulatedReplica::startIfDown);
        world.runFor(3 * SECOND);

        pair.forEach(replica ->
                assertThat(Operator.resume(venue, replica, Site.WEST)).isEmpty());
        venue.await("the resume", 5 * SECOND, () -> pair.stream().allMatch(SimulatedReplica::isServing));
        world.runFor(SECOND);
        return pair.get(0).replica().journal().state().format();
    }

    private static void empty(Disk folder) {
        folder.delete("checkpoint");
        List.of(folder.folder("journal"), folder.folder("history"))
                .forEach(each -> each.list().forEach(each::delete));
    }
}
