package halyard.engine.matcher;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardLink;
import halyard.engine.ShardReplica;
import halyard.engine.TestShard;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Storms of lookups, in a history whose first IDs are archived and whose middle is only on the fast disk. */
class DiskWaitsTest {
    private static final int LOUD = 1;
    private static final int QUIET = 2;

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), settings());
    private final ShardLink link;

    DiskWaitsTest() {
        trade(1000, number -> ended(LOUD, "archived-" + number));
        trade(9000, number -> ended(LOUD, "between-" + number));
        trade(100, number -> resting(LOUD, "quote-" + number));
        trade(1, number -> ended(QUIET, "ended-1"));
        trade(1000, number -> ended(LOUD, "ended-" + number));
        trade(600, number -> ended(LOUD, "later-" + number));
        world.runFor(5000 * MS);
        link = shard.connect(shard.primary());
        link.follow();
        shard.await(() -> link.matched.contains("later-599"));
        link.matched.clear();
    }

    @Test
    void aKillSwitchThatCancelsTheSameQuotesOverAndOverReadsNoDisk() {
        ShardReplica primary = shard.replicas.get(shard.primary().ordinal());
        long before = primary.diskLookups();

        for (int round = 0; round < 20; round++) {
            int first = round * 100;
            trade(100, number -> cancel(LOUD, "kill-" + (first + number), "quote-" + number));
            world.runFor(3000 * MS);
        }

        assertThat(primary.diskLookups() - before).isLessThan(20);
    }

    @Test
    void aResentCancelGoesToTheDiskOnce() {
        trade(100, number -> cancel(LOUD, "later-" + (1000 + number), "ended-" + number));
        trade(2000, number -> ended(LOUD, "later-" + (2000 + number)));
        link.idle(5);
        ShardReplica primary = shard.replicas.get(shard.primary().ordinal());
        long before = primary.diskLookups();

        IntStream.range(0, 100)
                .forEach(number -> link.submit(cancel(LOUD, "later-" + (1000 + number), "ended-" + number)));
        world.runFor(500 * MS);

        assertThat(link.repeated).hasSize(100);
        assertThat(primary.diskLookups() - before).isEqualTo(100);
    }

    @Test
    void aResentCancelThatGetsNoTurnAtTheDiskIsSoonUndecided() {
        trade(100, number -> cancel(LOUD, "later-" + (1000 + number), "ended-" + number));
        trade(2000, number -> ended(LOUD, "later-" + (2000 + number)));
        link.idle(5);
        slow("probe", 2000 * MS);

        IntStream.range(0, 100)
                .forEach(number -> link.submit(cancel(LOUD, "later-" + (1000 + number), "ended-" + number)));
        world.runFor(480 * MS);
        assertThat(link.undecided).hasSizeGreaterThan(50);
        link.idle(1);

        assertThat(link.undecided).hasSize(100);
        assertThat(link.rejected).isEmpty();
    }

    @Test
    void aFirmsStaleCancelsDoNotStarveItsOtherLookups() {
        slow("probe", 20 * MS);
        for (int ms = 0; ms < 400; ms++) {
            for (int i = 2 * ms; i < 2 * ms + 2; i++) {
                link.submit(cancel(LOUD, "later-" + (1000 + i), "ended-" + i));
            }
            if (ms == 200) {
                link.submit(ended(LOUD, "ended-900"));
                link.queryOrder(ended(LOUD, "ended-901"));
            }
            world.runFor(MS);
        }

        assertThat(link.repeated).hasSize(1);
        assertThat(link.orderStates).isEqualTo(1);
    }

    @Test
    void cancelsOfEndedOrdersHoldUpNeitherTheirSessionsOrdersNorItsCancelsOfOpenOnes() {
        slow("probe", 2000 * MS);
        for (int i = 0; i < 3000; i++) {
            link.submit(cancel(LOUD, "later-" + (1000 + i), "ended-" + i % 1000));
            world.runFor(MS / 100);
        }
        world.runFor(MS);
        link.submit(cancel(LOUD, "later-5000", "quote-7"));
        link.submit(resting(LOUD, "later-5001"));

        world.runFor(50 * MS);

        assertThat(link.matched).containsExactly("later-5000", "later-5001");
    }

    @Test
    void aCancelThatWaitsForASlowDiskIsRejectedInTimeAndItsRetryIsTaken() {
        slow("probe", 2000 * MS);
        Action cancel = cancel(QUIET, "later-1000", "ended-1");
        long first = link.submit(cancel);
        world.runFor(1490 * MS);
        assertThat(link.rejected).containsExactly(first);

        link.idle(10);
        link.submit(cancel);
        world.runFor(50 * MS);

        assertThat(link.matched).containsExactly("later-1000");
    }

    @Test
    void oneFirmsArchivedResubmissionsHoldUpNoOtherFirmsLookup() {
        slow("archive", 300 * MS);
        IntStream.range(0, 1000).forEach(number -> link.submit(ended(LOUD, "archived-" + number)));
        world.runFor(100 * MS);

        link.submit(cancel(QUIET, "later-1000", "ended-1"));
        world.runFor(50 * MS);

        assertThat(link.matched).containsExactly("later-1000");
    }

    @Test
    void aStatusQueryThatWaitsForASlowArchiveFailsInTimeAndItsRetryIsAnswered() {
        slow("archive", 3000 * MS);
        link.queryOrder(ended(LOUD, "archived-1"));
        world.runFor(1490 * MS);
        assertThat(link.failedQueries).isEqualTo(1);

        link.idle(10);
        link.queryOrder(ended(LOUD, "archived-1"));
        world.runFor(50 * MS);

        assertThat(link.orderStates).isEqualTo(1);
    }

    private void slow(String worker, long latencyNs) {
        shard.loops.forEach(loop -> loop.setWorkerLatency(worker, latencyNs, latencyNs));
    }

    private void trade(int count, IntFunction<Action> actions) {
        List<Action> all = IntStream.range(0, count).mapToObj(actions).toList();
        shard.trade(all);
    }

    private static Action resting(int firm, String id) {
        Action action = order(firm, id, Side.BUY, 1, 100);
        action.session = SessionKey.of(firm, 1);
        return action;
    }

    private static Action ended(int firm, String id) {
        Action action = resting(firm, id);
        action.timeInForce = TimeInForce.IOC;
        return action;
    }

    private static Action cancel(int firm, String id, String order) {
        Action cancel = resting(firm, id);
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.setText(order);
        return cancel;
    }

    private static ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                tiny.history().keepingRecent(256 << 10),
                tiny.maxInFlightBytes(),
                4096,
                tiny.latestIds(),
                tiny.checkpointBytes(),
                tiny.maxKeptBytes(),
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }
}
