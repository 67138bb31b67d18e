package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardLink;
import halyard.engine.TestShard;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Side;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagedViewTest {
    @Test
    void aViewOutlastsAReaderThatNeedsAMinuteForAPage() {
        var world = new FakeWorld(1);
        var shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
        shard.trade(IntStream.range(0, 200)
                .mapToObj(number -> TestShard.order(1, "order-" + number, Side.BUY, 1, 100))
                .toList());
        ShardLink link = shard.connect(shard.primary());

        assertThat(link.openOrdersWithAPause(60)).hasSize(200);
    }
}
