package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.Topic;
import halyard.venue.Tuning;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExcerptReadsTest {
    private static final int MAKER = SessionKey.of(1, 1);
    private static final int OTHER = SessionKey.of(2, 1);
    private static final int TAKER = SessionKey.of(2, 2);

    private final FakeWorld world = new FakeWorld(1);

    @Test
    void eachReadOfOnePageGetsOnlyItsOwnTopics() {
        TestShard shard = newShard(ReplicaSettings.tiny());
        shard.trade(List.of(order(MAKER, "made", Side.SELL, 100)));
        shard.trade(IntStream.range(0, 60)
                .mapToObj(i -> order(OTHER, "other-" + i, Side.BUY, 1))
                .toList());
        shard.trade(List.of(order(TAKER, "taken", Side.BUY, 100)));

        List<ShardLink> readers = IntStream.of(
                        MAKER, TAKER, SessionKey.of(2, 0), Topic.ofInstrument(1), Topic.ofInstrument(2))
                .mapToObj(topic -> read(shard, topic))
                .toList();
        world.runFor(100 * TestShard.MS);

        assertThat(readers.get(0).matched).containsExactly("made", "taken");
        assertThat(readers.get(1).matched).containsExactly("taken");
        assertThat(readers.get(2).matched).hasSize(61).doesNotContain("made");
        assertThat(readers.get(3).matched).hasSize(62);
        assertThat(readers.get(4).matched).isEmpty();
        assertThat(readers).allMatch(reader -> reader.failedQueries == 0);
    }

    @Test
    void passesOverManyPagesMissAndRepeatNothing() {
        TestShard shard = newShard(ReplicaSettings.of(new Tuning(120, 0, 16, 16, 0)));
        var random = new Random(1);
        List<Action> actions = IntStream.range(0, 100_000)
                .mapToObj(i -> order(i % 997 == 0 ? MAKER : OTHER, longId(random), Side.BUY, 1))
                .toList();
        shard.trade(actions);

        // One skips nearly all, and the other's answers fill up in the middle of a page.
        ShardLink rare = shard.connect(Site.SOUTH);
        ShardLink busy = shard.connect(Site.SOUTH);
        rare.readExcerpts(MAKER);
        world.runFor(100 * TestShard.MS);
        assertThat(rare.pagesEnd).as("what one read covers").isGreaterThan(4 << 20);
        for (int page = 0; page < 40; page++) {
            rare.readExcerpts(MAKER);
            busy.readExcerpts(OTHER);
            world.runFor(100 * TestShard.MS);
        }

        assertThat(rare.pagesEnd).isGreaterThan(4 << 20).isEqualTo(busy.pagesEnd);
        assertThat(rare.matched).isEqualTo(idsOf(MAKER, actions));
        assertThat(busy.matched).isEqualTo(idsOf(OTHER, actions));
        assertThat(rare.failedQueries + busy.failedQueries).isZero();
    }

    private static String longId(Random random) {
        return random.ints(32, 'g', 'z').mapToObj(Character::toString).collect(Collectors.joining());
    }

    private static List<String> idsOf(int session, List<Action> actions) {
        return actions.stream()
                .filter(action -> action.session == session)
                .map(action -> action.clientId.toString())
                .toList();
    }

    private TestShard newShard(ReplicaSettings settings) {
        return new TestShard(world, TestShard.emptyDisks(world), settings);
    }

    private static ShardLink read(TestShard shard, int topic) {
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
