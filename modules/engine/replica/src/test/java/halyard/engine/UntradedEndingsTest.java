package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UntradedEndingsTest {
    private final FakeWorld world = new FakeWorld(1);

    @Test
    void theIndexHasThemOnlyFromTheRaiseWhetherItIsLiveOrRebuilt(@TempDir Path folder) throws IOException {
        StoredFormatsTest.unpack(FeatureLevel.UNTRADED_ENDINGS - 1, folder);
        TestShard shard = StoredFormatsTest.open(world, folder, FeatureLevel.UNTRADED_ENDINGS - 1);
        replaceAndCancel(shard, "early");
        shard.connect(shard.primary()).change(List.of(new LevelRaise(FeatureLevel.UNTRADED_ENDINGS)));
        replaceAndCancel(shard, "late");
        assertOnlyTheLateOneHasItsLastId(shard);

        shard.trade(
                IntStream.range(0, 3000).mapToObj(UntradedEndingsTest::filler).toList());
        world.runFor(5000 * MS);
        assertOnlyTheLateOneHasItsLastId(shard);

        shard.kill();
        deleteIndexes(folder);
        assertOnlyTheLateOneHasItsLastId(StoredFormatsTest.open(world, folder));
    }

    private void assertOnlyTheLateOneHasItsLastId(TestShard shard) {
        world.runFor(1000 * MS);
        for (Site site : Site.values()) {
            assertThat(shard.connect(site)
                            .endingOf(order("early"))
                            .trail
                            .latestId
                            .isEmpty())
                    .isTrue();
            assertThat(shard.connect(site).endingOf(order("late")).trail.latestId)
                    .hasToString("late-replace");
        }
    }

    private static void deleteIndexes(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            List<Path> runs = files.filter(file -> file.getFileName().toString().matches("ids-\\p{XDigit}+-.*"))
                    .toList();
            assertThat(runs).isNotEmpty();
            for (Path run : runs) {
                Files.delete(run);
            }
        }
    }

    private static void replaceAndCancel(TestShard shard, String id) {
        shard.trade(List.of(
                order(id),
                amendment(ActionKind.REPLACE, id + "-replace", id),
                amendment(ActionKind.CANCEL, id + "-cancel", id)));
    }

    private static Action amendment(ActionKind kind, String id, String firstId) {
        Action action = order(id);
        action.kind = kind;
        action.refId.setText(firstId);
        return action;
    }

    private static Action filler(int number) {
        Action order = order("filler-" + number);
        order.timeInForce = TimeInForce.IOC;
        return order;
    }

    private static Action order(String id) {
        return TestShard.order(1, id, Side.BUY, 1, 1);
    }
}
