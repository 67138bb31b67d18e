package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StuckDiskTest {
    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());

    @Test
    void anOperatorIsToldOfABackupWhoseDiskHasStoppedUntilItGoesOn() {
        shard.trade(List.of(TestShard.order(1, "first", Side.BUY, 1, 100)));
        world.runFor(500 * MS);
        shard.loops.get(Site.WEST.ordinal()).setWorkerLatency("sync", 5000 * MS, 5000 * MS);

        shard.connect(shard.primary()).submit(TestShard.order(1, "second", Side.BUY, 1, 100));
        world.runFor(3000 * MS);
        assertThat(phaseOf(Site.WEST)).isEqualTo(Phase.STUCK);

        shard.loops.get(Site.WEST.ordinal()).setWorkerLatency("sync", MS, MS);
        world.runFor(10_000 * MS);
        assertThat(phaseOf(Site.WEST)).isEqualTo(Phase.BACKUP);
    }

    @ParameterizedTest
    @CsvSource({"NORTH, true", "NORTH, false", "SOUTH, true", "SOUTH, false", "WEST, true", "WEST, false"})
    void eitherDeviceThatHangsShowsInAQuietShard(Site site, boolean isLogDevice) {
        hangOneDevice(site, isLogDevice);

        world.runFor(6000 * MS);

        assertThat(phaseOf(site)).isEqualTo(Phase.STUCK);
    }

    @ParameterizedTest
    @CsvSource({"NORTH, true", "NORTH, false", "SOUTH, true", "SOUTH, false", "WEST, true", "WEST, false"})
    void eitherDeviceThatHangsShowsWhileTheOtherKeepsUp(Site site, boolean isLogDevice) {
        hangOneDevice(site, isLogDevice);

        for (int i = 0; i < 6; i++) {
            shard.connect(shard.primary()).submit(TestShard.order(1, "slow-" + i, Side.BUY, 1, 100));
            world.runFor(1000 * MS);
        }

        assertThat(phaseOf(site)).isEqualTo(Phase.STUCK);
        assertThat(shard.primary()).isNotEqualTo(site);
    }

    private void hangOneDevice(Site site, boolean isLogDevice) {
        shard.trade(List.of(TestShard.order(1, "first", Side.BUY, 1, 100)));
        world.runFor(1500 * MS);
        long logNs = isLogDevice ? 600_000 * MS : MS;
        long dataNs = isLogDevice ? MS : 600_000 * MS;
        shard.loops.get(site.ordinal()).setWorkerLatency("sync", dataNs, dataNs);
        shard.loops.get(site.ordinal()).setWorkerLatency("sync-log", logNs, logNs);
    }

    private Phase phaseOf(Site site) {
        var link = new ShardLink(shard, site);
        world.runFor(100 * MS);
        return link.phase;
    }
}
