package halyard.engine;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InternalErrorTest {
    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);
    private final TestShard shard = new TestShard(world, disks, ReplicaSettings.tiny());

    @Test
    void aMatchersExceptionStopsItsReplicaAndNotItsNode() {
        var outlived = new ArrayList<RuntimeException>();
        shard.onFailure = outlived::add;
        shard.trade(List.of(order(1, "before", Side.BUY, 1, 10)));
        Site failed = shard.primary();
        ShardReplica replica = shard.replicas.get(failed.ordinal());
        long position = replica.position();

        failOnceInside("ExcerptReads", "start", new IllegalStateException("a bug"));
        shard.connect(failed).readExcerpts(0);
        world.runFor(3000 * MS);
        ShardLink link = shard.connect(shard.primary());
        link.submit(order(1, "after", Side.BUY, 1, 10));
        world.runFor(500 * MS);

        assertThat(outlived).hasSize(1);
        assertThat(replica.phase()).isEqualTo(Phase.DIVERGED);
        assertThat(replica.position()).isEqualTo(position);
        assertThat(world.logs().toString()).contains("its matcher failed at position " + position);
        assertThat(link.openOrders()).hasSize(2);

        shard.restart(failed, disks.get(failed.ordinal()), ReplicaSettings.tiny());
        shard.awaitAllServing();
        shard.trade(List.of(order(1, "later", Side.BUY, 1, 10)));
        shard.assertSameState();
    }

    @Test
    void aFaultWhileAPresenceIsJournaledIsNotBlamedOnItsSender() {
        ShardLink link = shard.connect(shard.primary());
        shard.onLoopCall = () -> {
            if (TestShard.isInside("InboundLink", "read") && TestShard.isInside("GuardRequests", "decide")) {
                throw new IllegalArgumentException("a bug");
            }
        };

        link.arm(1, 1000);

        assertThatThrownBy(() -> world.runFor(500 * MS)).hasStackTraceContaining("a bug");
    }

    private void failOnceInside(String classPart, String method, RuntimeException failure) {
        shard.onLoopCall = () -> {
            if (TestShard.isInside(classPart, method)) {
                shard.onLoopCall = () -> {};
                throw failure;
            }
        };
    }
}
