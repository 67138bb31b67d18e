package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.Topic;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExcerptReadsTest {
    private static final int MAKER = SessionKey.of(1, 1);
    private static final int OTHER = SessionKey.of(2, 1);
    private static final int TAKER = SessionKey.of(2, 2);

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());

    @Test
    void eachReadOfOnePageGetsOnlyItsOwnTopics() {
        shard.trade(List.of(order(MAKER, "made", Side.SELL, 100)));
        shard.trade(IntStream.range(0, 60)
                .mapToObj(i -> order(OTHER, "other-" + i, Side.BUY, 1))
                .toList());
        shard.trade(List.of(order(TAKER, "taken", Side.BUY, 100)));

        List<ShardLink> readers = IntStream.of(
                        MAKER, TAKER, SessionKey.of(2, 0), Topic.ofInstrument(1), Topic.ofInstrument(2))
                .mapToObj(this::read)
                .toList();
        world.runFor(100 * TestShard.MS);

        assertThat(readers.get(0).matched).containsExactly("made", "taken");
        assertThat(readers.get(1).matched).containsExactly("taken");
        assertThat(readers.get(2).matched).hasSize(61).doesNotContain("made");
        assertThat(readers.get(3).matched).hasSize(62);
        assertThat(readers.get(4).matched).isEmpty();
        assertThat(readers).allMatch(reader -> reader.failedQueries == 0);
    }

    private ShardLink read(int topic) {
        ShardLink link = shard.connect(Site.SOUTH);
        link.readExcerpts(topic);
        return link;
    }

    private static Action order(int session, String id, Side side, long price) {
        Action action = TestShard.order(SessionKey.firm(session), id, side, 1, price);
        action.session = session;
        return action;
    }
}
