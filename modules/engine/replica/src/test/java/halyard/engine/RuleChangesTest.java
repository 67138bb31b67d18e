package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Rules;
import halyard.orders.Setting;
import java.util.List;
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

    private static long hashOf(List<Setting> settings) {
        var rules = new Rules();
        settings.forEach(rules::apply);
        return rules.operatorHash();
    }
}
