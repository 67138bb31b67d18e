package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RuleChangesTest {
    private static final Setting SIZE = new Setting.Limits(1, 10, 1, Action.MAX_PRICE);
    private static final Setting BAND = new Setting.Limits(1, Action.MAX_QUANTITY, 90, 110);

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), ReplicaSettings.tiny());

    @Test
    void ofTwoChangesThatWereMadeFromOneReadingOnlyTheFirstIsJournaled() {
        ShardLink first = shard.connect(shard.primary());
        ShardLink second = shard.connect(shard.primary());
        long read = hashOf(first.rules());

        first.changeIf(read, SIZE);
        world.runFor(TestShard.MS / 2);
        second.changeIf(read, BAND);
        shard.await(() -> !first.verdicts.isEmpty() && !second.verdicts.isEmpty());

        assertThat(List.of(first.verdicts, second.verdicts)).containsExactly(List.of(true), List.of(false));
        assertThat(second.rules()).containsExactly(SIZE);

        var both = new Setting.Limits(1, 10, 90, 110);
        second.changeIf(hashOf(second.rules()), both);
        shard.await(() -> second.verdicts.contains(true));
        assertThat(second.rules()).containsExactly(both);
    }

    @Test
    void anInstrumentThatClosesMeanwhileFailsNoChange() {
        ShardLink link = shard.connect(shard.primary());
        long read = hashOf(link.rules());
        link.change(List.of(new Setting.Trading(2, TradingState.CANCEL_ONLY)));
        shard.await(() -> link.verdicts.size() == 1);

        link.changeIf(read, SIZE);
        shard.await(() -> link.verdicts.size() == 2);

        assertThat(link.verdicts).containsOnly(true);
    }

    private static long hashOf(List<Setting> settings) {
        var rules = new Rules();
        settings.forEach(rules::apply);
        return rules.operatorHash();
    }

    @Test
    void aNewPrimaryRenewsTheBandsOfTheFirstReleaseBeforeAnyOrder() {
        List<Setting> old = IntStream.rangeClosed(1, 500)
                .<Setting>mapToObj(instrument -> new Setting.Limits(instrument, 10, 90, 110, false))
                .toList();
        Site before = shard.primary();
        ShardLink link = shard.connect(before);
        for (int from = 0; from < old.size(); from += 20) {
            link.change(old.subList(from, from + 20));
        }
        world.runFor(200 * TestShard.MS);

        shard.replicas.get(before.ordinal()).handOver();
        world.runFor(1000 * TestShard.MS);

        assertThat(shard.primary()).isNotEqualTo(before);
        assertThat(shard.connect(shard.primary()).rules())
                .hasSameSizeAs(old)
                .allMatch(each -> each.equals(new Setting.Limits(each.subject(), 10, 90, 110)));
        shard.trade(List.of(TestShard.order(1, "a", Side.BUY, 1, 100)));
        shard.assertSameState();
    }
}
