package halyard.engine;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A session whose oldest IDs are only on the primary's disk, which is slow to read. */
class OldIdsTest {
    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
    private final ShardLink link = shard.connect(shard.primary());

    OldIdsTest() {
        shard.trade(IntStream.range(0, 1000).mapToObj(OldIdsTest::resting).toList());
        link.follow();
        shard.await(() -> link.matched.size() == 1000);
        link.matched.clear();
        shard.loops.get(shard.primary().ordinal()).setWorkerLatency("probe", 2000 * MS, 2000 * MS);
    }

    @Test
    void aCancelThatComesJustBehindALookupOnDiskDoesNotWaitForIt() {
        link.submit(resting(0));
        link.submit(cancel("cancel-999", 999));

        world.runFor(100 * MS);

        assertThat(link.matched).containsExactly("cancel-999");
    }

    @Test
    void aCancelOfAnOldOpenOrderDoesNotWaitForAnothersLookupOnDisk() {
        link.submit(cancel("order-0", 1));
        link.submit(resting(1000));
        world.runFor(10 * MS);
        link.submit(cancel("cancel-1000", 2));

        world.runFor(100 * MS);

        assertThat(link.matched).containsExactly("cancel-1000");
    }

    private static Action resting(int number) {
        return order(1, "order-" + number, Side.BUY, 1, 100);
    }

    private static Action cancel(String id, int orderNumber) {
        Action cancel = order(1, id, Side.BUY, 1, 100);
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.setText("order-" + orderNumber);
        return cancel;
    }
}
