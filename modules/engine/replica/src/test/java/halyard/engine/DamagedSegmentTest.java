package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.Journal;
import halyard.orders.Side;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DamagedSegmentTest {
    private static final int SOUTH = Site.SOUTH.ordinal();
    private static final int WEST = Site.WEST.ordinal();

    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());
    private int orders;

    @Test
    void aMatcherMeetsDamageThatWasFirstReadForAPeer() {
        List<Throwable> failures = new ArrayList<>();
        shard.loops.get(SOUTH).onFailure(failures::add);
        shard.loops.get(SOUTH).stallSpawned(60_000 * MS);
        Journal south = shard.replicas.get(SOUTH).journal();
        ShardLink link = shard.connect(Site.NORTH);
        tradeUntil(link, 20_000);
        world.network().isolate(WEST);
        long damaged = south.end() + 4000;
        tradeUntil(link, 50_000);
        int segment = ReplicaSettings.tiny().journal().segment();
        disks.get(SOUTH).flipBit("journal/segment-%012d".formatted(damaged / segment), damaged % segment, 0);

        world.network().heal();
        world.network().cut(Site.NORTH.ordinal(), WEST);
        world.runFor(65_000 * MS);

        assertThat(failures).singleElement().asString().contains("a restart repairs it");
    }

    private void tradeUntil(ShardLink link, long journalEnd) {
        while (shard.replicas.get(0).journal().end() < journalEnd) {
            link.submit(TestShard.order(1, "a-long-name-for-an-order-" + orders++, Side.BUY, 1, 1));
            world.runFor(MS);
        }
    }
}
