package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.SessionValue;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Tuning;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard whose memory or disks run short. */
class RoomTest {
    private static final ReplicaSettings TINY = ReplicaSettings.tiny();
    private static final long RESERVE = TINY.reservedDiskBytes();
    private static final String OVERFLOWED = "part of them is on its disk";
    private static final int HOG = 1;
    private static final int OTHER = 2;

    private final FakeWorld world = new FakeWorld(1);
    private final List<FakeDisk> disks = TestShard.emptyDisks(world);

    @Test
    void oneFirmGetsThreeQuartersOfTheBooksAndAllThatAddsNoOrderGoesOn() {
        var shard = new TestShard(world, disks, TINY.withMaxOpenOrders(400));
        ShardLink link = shard.connect(shard.primary());

        assertThat(taken(link, 1000, i -> order(HOG, "h" + i))).isEqualTo(300);
        assertThat(link.causes).containsOnly(RejectCause.BOOK_FULL);
        assertThat(taken(link, 50, i -> order(OTHER, "o" + i))).isEqualTo(50);
        assertThat(link.resubmit(order(HOG, "h0")).outcome()).isEqualTo(Outcome.RESTED);
        assertThat(taken(link, 5, i -> immediate(order(HOG, "ioc" + i)))).isEqualTo(5);
        assertThat(taken(link, 5, i -> change(ActionKind.REPLACE, HOG, "r" + i, "h" + i)))
                .isEqualTo(5);
        assertThat(taken(link, 200, i -> cancel(HOG, "c" + i, "h" + i))).isEqualTo(200);
        assertThat(taken(link, 50, i -> order(HOG, "again" + i))).isEqualTo(50);
        assertThat(link.openOrders()).hasSize(200);
    }

    @Test
    void ordersThatAreNotYetMatchedCountToo() {
        var shard = new TestShard(world, disks, TINY.withMaxOpenOrders(20));
        ShardLink link = shard.connect(shard.primary());

        assertThat(taken(link, 20, i -> order(HOG, "h" + i))).isEqualTo(15);
        assertThat(taken(link, 20, i -> order(2 + i, "o"))).isEqualTo(5);
    }

    @Test
    void aNewPrimaryCountsTheOrdersThatItInherits() {
        var shard = new TestShard(world, disks, TINY.withMaxOpenOrders(40));
        ShardLink second = takeOverWithUnmatched(shard, i -> order(100 + i, "old"));

        taken(second, 100, i -> order(200 + i, "new"));

        assertThat(second.openOrders()).hasSizeBetween(31, 40);
    }

    @Test
    void aNewPrimaryDoesNotCountInheritedActionsThatCannotRest() {
        var shard = new TestShard(world, disks, TINY.withMaxOpenOrders(40));
        ShardLink second = takeOverWithUnmatched(shard, i -> immediate(order(100 + i, "old")));

        assertThat(taken(second, 10, i -> order(HOG, "new" + i))).isEqualTo(10);
    }

    @Test
    void theSmallestReplicaSetsTheLimitEvenWhileItIsAway() {
        ReplicaSettings small = TINY.withMaxOpenOrders(100);
        var shard = new TestShard(world, disks, List.of(TINY, TINY, small));
        shard.loops.get(Site.WEST.ordinal()).kill();
        world.runFor(5_000 * MS);

        assertThat(taken(shard.connect(shard.primary()), 200, i -> order(HOG, "h" + i)))
                .isEqualTo(75);

        shard.restart(Site.WEST, disks.get(2), small);
        shard.awaitAllServing();
        shard.assertSameState();
    }

    @Test
    void itsLimitOutlastsARestartOfTheOthers() {
        var shard = new TestShard(world, disks, List.of(TINY, TINY, TINY.withMaxOpenOrders(100)));
        shard.loops.get(Site.WEST.ordinal()).kill();
        shard.restart(Site.NORTH, disks.get(0), TINY);
        shard.restart(Site.SOUTH, disks.get(1), TINY);
        world.runFor(5_000 * MS);

        assertThat(taken(shard.connect(shard.primary()), 200, i -> order(HOG, "h" + i)))
                .isEqualTo(75);
    }

    @Test
    void aReplicaTooSmallForTheBooksRefusesToJoinAndLimitsNobody() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        assertThat(taken(link, 200, i -> order(HOG, "h" + i))).isEqualTo(200);
        List<Throwable> failures = new ArrayList<>();

        shard.restart(Site.WEST, world.newDisk(), TINY.withMaxOpenOrders(100));
        shard.loops.get(Site.WEST.ordinal()).onFailure(failures::add);
        shard.await(() -> !failures.isEmpty());

        assertThat(failures.get(0)).hasMessageContaining("200 resting orders").hasMessageContaining("room for 100");
        assertThat(shard.replicas.get(Site.WEST.ordinal()).journal().end()).isZero();
        assertThat(taken(link, 20, i -> order(HOG, "more" + i))).isEqualTo(20);
    }

    @Test
    void booksFromBeforeASmallerBudgetOpenAndCanBeDrained() {
        var before = new TestShard(world, disks, TINY);
        assertThat(taken(before.connect(before.primary()), 200, i -> order(HOG, "h" + i)))
                .isEqualTo(200);
        before.kill();

        var shard = new TestShard(world, disks, TINY.withMaxOpenOrders(100));
        ShardLink link = shard.connect(shard.primary());

        assertThat(taken(link, 20, i -> order(OTHER, "o" + i))).isZero();
        assertThat(taken(link, 200, i -> cancel(HOG, "c" + i, "h" + i))).isEqualTo(200);
        assertThat(taken(link, 20, i -> order(OTHER, "o" + i))).isEqualTo(20);
    }

    @Test
    void aReplicaReplaysBooksThatItsLoweredBudgetCannotHoldOnItsDisk() {
        ReplicaSettings usual = ReplicaSettings.of(Tuning.DEFAULT, 8 << 20, 10_000);
        var shard = new TestShard(world, disks, usual);
        ShardLink link = shard.connect(shard.primary());
        taken(link, 3000, i -> order(HOG, "h" + i));
        taken(link, 3000, i -> cancel(HOG, "c" + i, "h" + i));
        assertThat(world.logs().toString()).doesNotContain(OVERFLOWED);

        shard.restart(Site.WEST, disks.get(2), usual.withMaxOpenOrders(100));
        shard.awaitAllServing();
        world.runFor(2_000 * MS);

        assertThat(world.logs().toString()).contains(OVERFLOWED);
        shard.assertSameState();
    }

    @Test
    void aCheckpointOverflowsTooWhetherItsOwnOrAPeers() {
        var before = new TestShard(world, disks, TINY);
        taken(before.connect(before.primary()), 3000, i -> order(HOG, "h" + i));
        before.kill();
        List<FakeDisk> oneEmptied = List.of(disks.get(0), disks.get(1), world.newDisk());

        var shard = new TestShard(world, oneEmptied, TINY.withMaxOpenOrders(100));
        world.runFor(2_000 * MS);

        assertThat(world.logs())
                .as("the backups' notes; the primary's is that it rejects orders")
                .filteredOn(line -> line.text().contains(OVERFLOWED))
                .hasSize(2);
        shard.assertSameState();
    }

    @Test
    void cancelsThatCloseNothingLeaveTheDisksToThoseThatDo() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        assertThat(taken(link, 1000, i -> order(OTHER, "o" + i))).isEqualTo(1000);
        assertThat(taken(link, 100, i -> order(HOG, "h" + i))).isEqualTo(100);
        leaveFree(RESERVE - 1);

        assertThat(taken(link, 40_000, i -> cancel(HOG, "u" + i, "never" + i))).isBetween(100, 200);
        assertThat(taken(link, 50, i -> cancel(HOG, "c" + i, "h" + i))).isEqualTo(50);
        assertThat(taken(link, 10_000, i -> cancel(HOG, "ended" + i, "h0"))).isBetween(100, 200);
        assertThat(taken(link, 1000, i -> change(ActionKind.REDUCE, HOG, "r" + i, "h0")))
                .isZero();
        assertThat(link.causes).containsOnly(RejectCause.DISK_FULL);

        assertThat(taken(link, 20, i -> cancel(OTHER, "u" + i, "never" + i))).isEqualTo(20);
        assertThat(taken(link, 1000, i -> cancel(OTHER, "c" + i, "o" + i))).isEqualTo(1000);
        link.massCancel(SessionKey.of(HOG, 1), MassCancel.ofFirm(0, ClientId.of("all")));
        assertThat(link.openOrders()).isEmpty();
    }

    @Test
    void newOrdersStopEarlyEnoughToCloseEveryOpenOrder() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        leaveFree(8 * RESERVE);

        int rested = taken(link, 30_000, i -> order(HOG, "h" + i));

        assertThat(rested).isBetween(5_000, 29_000);
        assertThat(taken(link, rested, i -> cancel(HOG, "c" + i, "h" + i))).isEqualTo(rested);
    }

    @Test
    void atTheLastOfTheDisksCancelsAreRejectedToo() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        assertThat(taken(link, 20, i -> order(HOG, "h" + i))).isEqualTo(20);
        leaveFree(RESERVE / 5);

        assertThat(taken(link, 20, i -> cancel(HOG, "c" + i, "h" + i))).isZero();
        assertThat(link.causes).containsOnly(RejectCause.DISK_FULL);
        assertThat(link.openOrders()).hasSize(20);
    }

    @Test
    void sessionsValuesHaveARationOfTheirOwnOutOfWhatCancelsMayNotUse() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        leaveFree(RESERVE / 5);

        assertThat(marksTaken(link, HOG, 1000)).isBetween(10, 20);
        assertThat(marksTaken(link, OTHER, 10)).isEqualTo(10);
    }

    @Test
    void aFirmThatHasSpentItsRationOfCancelsCanStillKeepMarks() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        leaveFree(RESERVE - 1);
        assertThat(taken(link, 1000, i -> cancel(HOG, "u" + i, "never" + i))).isLessThan(1000);

        assertThat(marksTaken(link, HOG, 10)).isEqualTo(10);
    }

    @Test
    void aReplicaWhoseDiskAloneFillsRestsUntilItHasRoom() {
        var shard = new TestShard(world, disks, TINY);
        ShardLink link = shard.connect(shard.primary());
        disks.get(2).setFreeBytes(RESERVE / 2);

        assertThat(taken(link, 20_000, i -> immediate(order(HOG, "h" + i)))).isEqualTo(20_000);
        assertThat(shard.replicas.get(2).phase()).isEqualTo(Phase.RECOVERING);
        assertThat(disks.get(2).freeBytes()).isPositive();

        disks.get(2).setFreeBytes(100 * RESERVE);
        shard.await(
                () -> shard.replicas.get(2).position() == shard.replicas.get(0).position());
        shard.awaitAllServing();
        shard.assertSameState();
    }

    @Test
    void enginesStartOnDisksWithNoSpaceAndServeOnceThereIsSome() {
        var shard = new TestShard(world, disks, TINY);
        assertThat(taken(shard.connect(shard.primary()), 200, i -> order(HOG, "h" + i)))
                .isEqualTo(200);
        shard.kill();
        disks.forEach(disk -> disk.setFreeBytes(0));

        for (Site site : Site.values()) {
            shard.restart(site, disks.get(site.ordinal()), TINY);
        }
        world.runFor(5_000 * MS);
        assertThat(world.logs().toString()).contains("stopped serving until its disk has room");

        leaveFree(100 * RESERVE);
        shard.awaitAllServing();
        assertThat(shard.connect(shard.primary()).openOrders()).hasSize(200);
    }

    /** Returns a link to the new primary, which has inherited 30 actions. */
    private ShardLink takeOverWithUnmatched(TestShard shard, IntFunction<Action> actions) {
        ShardLink first = shard.connect(Site.NORTH);
        ShardLink second = shard.connect(Site.SOUTH);
        ShardReplica south = shard.replicas.get(Site.SOUTH.ordinal());
        long end = south.journal().end();
        world.network().setDelay(Site.SOUTH.ordinal(), Site.WEST.ordinal(), 35 * MS, 1);
        world.network().setDelay(Site.NORTH.ordinal(), Site.WEST.ordinal(), 35 * MS, 1);
        shard.loops.get(Site.NORTH.ordinal()).setWorkerLatency("sync", 300 * MS, 301 * MS);
        for (int i = 0; i < 30; i++) {
            first.submit(actions.apply(i));
        }
        world.runFor(10 * MS);
        shard.loops.get(Site.NORTH.ordinal()).kill();
        shard.await(() -> south.phase() == Phase.PRIMARY);
        assertThat(south.matchedOffset()).isLessThanOrEqualTo(end);
        return second;
    }

    private void leaveFree(long bytes) {
        disks.forEach(disk -> disk.setFreeBytes(bytes));
        world.runFor(1_000 * MS);
    }

    /** Sends actions in bursts of 20, and returns how many were not rejected. */
    private int taken(ShardLink link, int count, IntFunction<Action> actions) {
        int rejectedBefore = link.rejected.size();
        for (int i = 0; i < count; i++) {
            link.submit(actions.apply(i));
            if (i % 20 == 19) {
                world.runFor(20 * MS);
            }
        }
        world.runFor(500 * MS);
        return count - (link.rejected.size() - rejectedBefore);
    }

    private static Action order(int firm, String id) {
        Action action = TestShard.order(firm, id, Side.BUY, 10, 100);
        action.session = SessionKey.of(firm, 1);
        return action;
    }

    private static Action immediate(Action order) {
        order.timeInForce = TimeInForce.IOC;
        return order;
    }

    private static Action cancel(int firm, String id, String target) {
        return change(ActionKind.CANCEL, firm, id, target);
    }

    private static int marksTaken(ShardLink link, int firm, int count) {
        List<SessionValue> marks = IntStream.rangeClosed(1, count)
                .mapToObj(
                        number -> new SessionValue(SessionKey.of(firm, number), SessionValue.Slot.FIX_MARK, 1, "text"))
                .toList();
        return link.set(marks).stream()
                .mapToInt(record -> record.values().size())
                .sum();
    }

    private static Action change(ActionKind kind, int firm, String id, String target) {
        Action action = order(firm, id);
        action.kind = kind;
        action.refId.setText(target);
        return action;
    }
}
