package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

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
        assertThat(phaseOfWest()).isEqualTo(Phase.STUCK);

        shard.loops.get(Site.WEST.ordinal()).setWorkerLatency("sync", MS, MS);
        world.runFor(10_000 * MS);
        assertThat(phaseOfWest()).isEqualTo(Phase.BACKUP);
    }

    private Phase phaseOfWest() {
        var link = new ShardLink(shard, Site.WEST);
        world.runFor(100 * MS);
        return link.phase;
    }
}
