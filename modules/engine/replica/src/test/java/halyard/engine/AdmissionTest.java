package halyard.engine;

import static halyard.engine.TestShard.MS;
import static halyard.engine.TestShard.order;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.venue.Tuning;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), narrow());
    private final ShardLink link = shard.connect(shard.primary());
    private int ids;

    AdmissionTest() {
        link.follow();
    }

    @Test
    void aBurstOfManyTimesTheRoomIsQueuedAndKeepsItsOrder() {
        List<String> sent = IntStream.range(0, 5000).mapToObj(unused -> send(1)).toList();

        shard.await(() -> link.matched.size() == sent.size());

        assertThat(link.matched).isEqualTo(sent);
        assertThat(link.rejected).isEmpty();
    }

    @Test
    void aSessionThatWaitsForTheMatcherHoldsUpNoOtherAndOnlyItsCancelsPass() {
        primaryLoop().stallSpawned(50 * MS);
        link.sendMassCancel(1, MassCancel.ofAccount(9, 0, ClientId.of("needs-the-matcher")));
        String own = send(1);
        link.submit(change(ActionKind.REDUCE, 1, "own-reduce"));
        String other = send(2);
        world.runFor(10 * MS);
        link.submit(change(ActionKind.CANCEL, 1, "cancel"));

        shard.await(() -> link.matched.size() == 4);

        assertThat(link.matched).containsExactly(other, "cancel", own, "own-reduce");
    }

    @Test
    void whatFollowsARefusedMassCancelIsRefusedToo() {
        MassCancel all = MassCancel.ofAccount(9, 0, ClientId.of("all"));
        link.ping();
        link.delayNs = 2000 * MS;
        link.sendMassCancel(1, all);
        link.delayNs = 0;
        link.followsMassCancel = true;
        send(1);
        String other = send(2);
        link.sendMassCancel(1, all);
        String again = send(1);

        world.runFor(100 * MS);

        assertThat(link.rejected).containsExactlyInAnyOrder(0L, 1L);
        assertThat(link.matched).containsExactly(other, again);
    }

    @Test
    void creditComesBackOnlyAsTheMatcherAdvancesAndItsStallCostsNoTakeover() {
        int epoch = shard.replicas.get(shard.primary().ordinal()).epoch();
        primaryLoop().stallSpawned(400 * MS);
        world.runFor(MS);
        IntStream.range(0, 50).forEach(unused -> send(1));
        world.runFor(300 * MS);
        assertThat(link.ordersReleased).isZero();

        world.runFor(200 * MS);

        assertThat(link.ordersReleased).isEqualTo(50);
        assertThat(link.matched).hasSize(50);
        assertThat(shard.replicas).extracting(ShardReplica::epoch).containsOnly(epoch);
    }

    @Test
    void whatOnlyWaitsForASlowDiskIsReleasedAhead() {
        shard.loops.forEach(loop -> loop.setWorkerLatency("sync", 200 * MS, 200 * MS));
        IntStream.range(0, 50).forEach(unused -> send(1));
        link.submit(change(ActionKind.CANCEL, 1, "cancel"));
        world.runFor(100 * MS);

        assertThat(link.matched).isEmpty();
        assertThat(List.of(link.ordersReleased, link.urgentReleased)).containsExactly(50L, 1L);
    }

    @Test
    void lookupsThatTheMatcherHasYetToSeeKeepBackOnlyTheirOwnCredit() {
        Action cancel = change(ActionKind.CANCEL, 1, "cancel");
        link.submit(cancel);
        shard.await(() -> link.urgentReleased == 1);
        ShardLink other = shard.connect(shard.primary());
        shard.loops.forEach(loop -> loop.setWorkerLatency("sync", 300 * MS, 300 * MS));
        primaryLoop().stallSpawned(200 * MS);

        IntStream.range(0, 500).forEach(unused -> link.submit(cancel));
        IntStream.range(0, 50).forEach(unused -> send(2));
        other.submit(change(ActionKind.REDUCE, 3, "reduce-1"));
        world.runFor(100 * MS);

        assertThat(List.of(link.urgentReleased, link.ordersReleased, other.urgentReleased))
                .containsExactly(1L, 50L, 1L);
        shard.await(() -> link.urgentReleased == 501);
    }

    @Test
    void floodsThatFillTheQueuesLeaveRoomForAQuietSessionAndForReduces() {
        IntStream.range(0, 70_000).forEach(unused -> send(1));
        link.submit(change(ActionKind.REDUCE, 1, "own-reduce"));
        for (int i = 0; i < 150_000; i++) {
            link.submit(change(ActionKind.CANCEL, 10 + i % 10, "flood-" + i));
        }
        link.submit(change(ActionKind.CANCEL, 2, "quiet-cancel"));

        shard.await(() -> answers() == ids + 150_002);

        assertThat(link.rejected).isNotEmpty();
        assertThat(link.matched).contains("own-reduce", "quiet-cancel");
    }

    @Test
    void aFirmWithThousandsOfSessionsLeavesRoomForAnother() {
        for (int i = 0; i < 150_000; i++) {
            Action flood = change(ActionKind.REDUCE, 1, "flood-" + i);
            flood.session = SessionKey.of(1, 1 + i % 3000);
            link.submit(flood);
        }
        List<String> quiet =
                IntStream.range(0, 1000).mapToObj(i -> "quiet-" + i).toList();
        quiet.forEach(id -> link.submit(change(ActionKind.CANCEL, 2, id)));

        shard.await(() -> answers() == 151_000);

        assertThat(link.matched.stream().filter(id -> id.startsWith("quiet")).count())
                .isEqualTo(quiet.size());
    }

    @Test
    void allTheCancelsThatAFarGatewayHasCreditForFit() {
        for (int i = 0; i < 32_768; i++) {
            link.submit(change(ActionKind.CANCEL, 1, "held-" + i));
        }
        link.submit(change(ActionKind.REDUCE, 1, "reduce"));

        shard.await(() -> link.matched.size() + link.rejected.size() == 32_769);

        assertThat(link.rejected).isEmpty();
    }

    @Test
    void anOrderThatWaitedTooLongBehindReducesIsRejectedAndTheyAreNot() {
        for (int i = 0; i < 32_768; i++) {
            link.submit(change(ActionKind.REDUCE, 1, "reduce-" + i));
        }
        send(1);

        shard.await(() -> link.matched.size() + link.rejected.size() == 32_769);

        assertThat(link.rejected).containsExactly(32_768L);
    }

    @Test
    void aCancelIsTakenHoweverLongItWasHeldUp() {
        String order = send(1);
        shard.await(() -> link.matched.size() == 1);
        link.delayNs = 1400 * MS;
        link.submit(change(ActionKind.CANCEL, 1, "cancel"));

        shard.await(() -> link.matched.size() + link.rejected.size() == 2);

        assertThat(link.matched).containsExactly(order, "cancel");
    }

    @Test
    void resubmittedOrdersLeaveRoomForTheRepeatOfAReduce() {
        Action order = order(1, "order-1", Side.BUY, 1, 100);
        Action reduce = change(ActionKind.REDUCE, 2, "reduce");
        shard.loops.forEach(loop -> loop.setWorkerLatency("sync", 100 * MS, 100 * MS));
        IntStream.range(0, 140_000).forEach(unused -> link.submit(order));
        link.submit(reduce);
        long again = link.submit(reduce);

        world.runFor(1000 * MS);

        assertThat(link.rejected).isEmpty();
        assertThat(link.undecided).isNotEmpty();
        assertThat(link.undecided.contains(again)).isFalse();
    }

    @Test
    void anOrderThatWasHeldUpForOverASecondNeverEntersTheMarket() {
        String prompt = send(1);
        link.delayNs = 900 * MS;
        String late = send(1);
        link.delayNs = 1100 * MS;
        send(1);

        shard.await(() -> link.matched.size() + link.rejected.size() == ids);

        assertThat(link.matched).containsExactly(prompt, late);
    }

    @Test
    void anOrderThatOutlivesItsDeadlineOnTheWayIsRejectedAndACancelIsNot() {
        link.lifeNs = 100 * MS;
        String prompt = send(1);
        link.delayNs = 150 * MS;
        send(1);
        link.submit(change(ActionKind.CANCEL, 1, "cancel"));

        shard.await(() -> link.matched.size() + link.rejected.size() == 3);

        assertThat(link.matched).containsExactly(prompt, "cancel");
    }

    @Test
    void aPingShowsThatEvenALinksFirstOrderWasHeldUp() {
        link.ping();
        link.delayNs = 1100 * MS;
        send(1);

        shard.await(() -> link.matched.size() + link.rejected.size() == 1);

        assertThat(link.matched).isEmpty();
    }

    @Test
    void anOrderThatOutlivesItsDeadlineIsRejectedOnALinkWhoseFirstTripWasAsSlow() {
        world.runFor(MS); // For the replica's first status, before which no gateway sends an attempt.
        link.lifeNs = 100 * MS;
        link.delayNs = 500 * MS;
        link.ping();
        send(1);

        shard.await(() -> link.matched.size() + link.rejected.size() == 1);

        assertThat(link.matched).isEmpty();
    }

    @Test
    void anOrderThatOutlivesItsDeadlineInTheQueueIsRejected() {
        IntStream.range(0, 3000).forEach(unused -> send(1));
        link.lifeNs = MS;
        send(1);

        shard.await(() -> link.matched.size() + link.rejected.size() == ids);

        assertThat(link.rejected).containsExactly(3000L);
    }

    @Test
    void aResubmissionThatIsTurnedAwayStillWaitsForItsFirstAttempt() {
        Action order = order(1, "twice", Side.BUY, 1, 100);
        link.submit(order);
        link.delayNs = 1100 * MS;

        assertThat(link.resubmit(order).sequence()).isEqualTo(1);
        assertThat(link.rejected).isEmpty();
    }

    private int answers() {
        return link.matched.size() + link.rejected.size() + link.undecided.size();
    }

    private FakeLoop primaryLoop() {
        return shard.loops.get(shard.primary().ordinal());
    }

    private String send(int session) {
        String id = "order-" + ++ids;
        Action action = order(session, id, Side.BUY, 1, 100);
        action.instrument = session;
        link.submit(action);
        return id;
    }

    private static Action change(ActionKind kind, int session, String id) {
        Action action = order(session, id, Side.BUY, 1, 100);
        action.kind = kind;
        action.refId.setText("order-1");
        return action;
    }

    /** Room in flight for about 60,000 actions a second, and the usual queues. */
    private static ReplicaSettings narrow() {
        ReplicaSettings usual = ReplicaSettings.of(new Tuning(120, 0, 16, 1, 0));
        return new ReplicaSettings(
                usual.journal(),
                usual.history(),
                3 << 10,
                usual.maxWaiting(),
                usual.latestIds(),
                usual.checkpointBytes(),
                usual.maxKeptBytes(),
                usual.chunkBytes(),
                usual.markEvery(),
                usual.reservedDiskBytes(),
                usual.maxOpenOrders(),
                usual.keepsIdsOnBackups());
    }
}
