package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.OwnCheckpoint;
import halyard.engine.matcher.MatchedState;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.history.History;
import halyard.journal.ReplicaIdentity;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An intact file in the wrong folder is set aside. */
final class MisplacedFilesTest {
    private static final ReplicaSettings SETTINGS = ReplicaSettings.tiny();
    private static final ReplicaIdentity OWNER = new ReplicaIdentity(TestShard.VENUE.id(), 1, 0, 0);
    private static final ReplicaIdentity STRANGER = new ReplicaIdentity(TestShard.VENUE.id(), 2, 1, 0);

    private final FakeWorld world = new FakeWorld(1);

    @Test
    void aCheckpointFromFurtherOnInAnotherHistoryReplacesNothing() {
        FakeDisk other = disksAfter(900).get(0);
        List<FakeDisk> disks = disksAfter(20);
        copy(other, disks.get(Site.SOUTH.ordinal()), CheckpointFile.NAME);

        var shard = new TestShard(world, disks, SETTINGS);
        shard.trade(List.of(FixedFlow.action(21)));

        shard.assertSameState();
        assertThat(shard.replicas.get(0).position()).isLessThan(30);
        assertThat(disks.get(Site.SOUTH.ordinal()).list()).contains(Disk.SET_ASIDE + CheckpointFile.NAME);
    }

    @Test
    void anotherShardsCheckpointIsNotLoadedEvenAmongThatShardsFiles() {
        FakeDisk disk = disksAfter(900).get(0);

        assertThat(load(disk, OWNER).position).isPositive();
        assertThat(load(disk, STRANGER).position).isZero();
    }

    @Test
    void eitherTheJournalOrTheHistoryBearsACheckpointOut() {
        FakeDisk disk = disksAfter(900).get(0);
        for (String lost : List.of("journal", "history")) {
            FakeDisk damaged = disk.copy();
            damaged.folder(lost).list().forEach(damaged.folder(lost)::delete);

            assertThat(load(damaged, OWNER).position).as("without its %s", lost).isPositive();
        }
    }

    @Test
    void anotherShardsEventsAndIndexAreNotLoaded() {
        Disk folder = disksAfter(900).get(0).folder("history");
        List<String> names =
                folder.list().stream().filter(name -> !name.endsWith(".part")).toList();

        var history = new History(world.newLoop("stranger", 0), folder, SETTINGS.history(), STRANGER.shardMark(), 7, 0);

        assertThat(history.end()).isZero();
        assertThat(names).isNotEmpty().allMatch(name -> folder.list().contains(Disk.SET_ASIDE + name));
    }

    private MatchedState load(Disk disk, ReplicaIdentity identity) {
        return OwnCheckpoint.load(disk, identity, SETTINGS.journal(), BookMemory.UNBOUNDED, world.newLoop("start", 0));
    }

    private List<FakeDisk> disksAfter(int actions) {
        List<FakeDisk> disks = TestShard.emptyDisks(world);
        var shard = new TestShard(world, disks, SETTINGS);
        shard.trade(
                IntStream.rangeClosed(1, actions).mapToObj(FixedFlow::action).toList());
        world.runFor(2000 * TestShard.MS);
        shard.kill();
        disks.forEach(FakeDisk::losePower);
        return disks;
    }

    private static void copy(Disk from, Disk to, String name) {
        to.delete(name);
        try (DiskFile source = from.openToRead(name);
                DiskFile target = to.open(name)) {
            var bytes = ByteBuffer.allocate((int) source.size());
            source.read(0, bytes);
            target.write(0, bytes.flip());
        }
    }
}
