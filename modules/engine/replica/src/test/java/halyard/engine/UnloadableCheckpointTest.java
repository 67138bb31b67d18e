package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.checkpoint.CheckpointWriter;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnloadableCheckpointTest {
    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());

    @Test
    void aShardWhoseNewCheckpointsCannotBeLoadedAnywhereRestartsFromItsJournal() {
        shard.trade(bids(0, 1000)); // From here on a checkpoint has several chunks, so it can be spoilt between them.
        world.runFor(1000 * MS);
        FakeLoop spoiler = world.newLoop("spoiler", 0);
        spoiler.start(unused -> nowNs -> {
            disks.forEach(UnloadableCheckpointTest::spoilUnfinishedCheckpoint);
            return nowNs + MS;
        });
        shard.trade(bids(1000, 5000));
        world.runFor(3000 * MS);
        spoiler.kill();

        for (Site site : Site.values()) {
            shard.restart(site, disks.get(site.ordinal()), ReplicaSettings.tiny());
        }
        shard.awaitAllServing();

        assertThat(shard.replicas).allMatch(replica -> replica.position() > 5000);
        assertThat(world.logs())
                .anyMatch(line -> line.text().contains("its new checkpoint can't be loaded"))
                .noneMatch(line -> line.text().contains("ignores its checkpoint"));
    }

    private static void spoilUnfinishedCheckpoint(FakeDisk disk) {
        if (disk.list().contains(CheckpointWriter.UNFINISHED)) {
            try (DiskFile file = disk.open(CheckpointWriter.UNFINISHED)) {
                file.write(0, ByteBuffer.allocate(Long.BYTES));
            }
        }
    }

    private static List<Action> bids(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(number -> TestShard.order(1, "bid-" + number, Side.BUY, 1, 100))
                .toList();
    }
}
