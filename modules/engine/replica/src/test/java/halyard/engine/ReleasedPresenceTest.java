package halyard.engine;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReleasedPresenceTest {
    /** In release 0.3.0's layout: firm 1's session 1 arms 1,000 ms of grace. */
    private static final byte[] PRESENCE = HexFormat.of()
            .parseHex("0900100002000600" + "000000000000000001" + "27000000" + "81800402e807" + "00".repeat(33));

    @Test
    void aGatewayOfRelease030GetsItsWholeGracePeriodAndNoMore() {
        var world = new FakeWorld(1);
        var shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());
        Action order = order(1, "a", Side.BUY, 1, 10);
        order.session = SessionKey.of(1, 1);
        shard.trade(List.of(order));
        ShardLink link = shard.connect(shard.primary());

        link.sendFrame(PRESENCE);
        world.runFor(900 * MS);
        assertThat(link.openOrders()).hasSize(1);

        world.runFor(350 * MS);
        assertThat(link.openOrders()).isEmpty();
    }
}
