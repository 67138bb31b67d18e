package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Retries;
import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.history.HistorySettings;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.shardprotocol.sbe.Phase;
import halyard.simulator.SimulatedClient.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new primary goes by the IDs that it noted as a backup. */
final class KeptIdsTest extends Scenario {
    private int ids;

    /** No ID gets as far as the index's runs or leaves the sequencer, so one that it lacks would pass for unused. */
    @Override
    ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                HistorySettings.forMemory(HistorySettings.MIN_MEMORY_BYTES),
                tiny.maxInFlightBytes(),
                tiny.maxWaiting(),
                1 << 14,
                tiny.checkpointBytes(),
                tiny.maxKeptBytes(),
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }

    @Test
    void cancelsOfEarlierOrdersAreSequencedWhileTheMatcherIsBusy() {
        List<Action> resting = rest(20);
        loseNorth();

        assertSequencedWithoutTheMatcher(south, resting);
    }

    @Test
    void soAreTheyInWest() {
        List<Action> resting = rest(20);
        handOver(north, west);

        assertSequencedWithoutTheMatcher(west, resting);
    }

    /** The last few have been matched but not yet noted. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 100})
    void everyEarlierIdIsKnown(int count) {
        List<Action> resting = rest(count);
        loseNorth();

        assertKnown(resting);
    }

    @Test
    void soIsEachOfABurst() {
        List<Action> resting = new ArrayList<>();
        south.loop().stallSpawned(50 * MS);
        for (int i = 0; i < 50; i++) {
            resting.add(bid());
            clientAt(north).submit(resting.get(i), false);
        }
        venue.settle();
        loseNorth();

        assertKnown(resting);
    }

    @Test
    void anIdThatACancelReservedStaysReserved() {
        Action late = bid();
        assertThat(ack(north, cancelOf(late)).outcome()).isEqualTo(Outcome.RESERVED);
        rest(10);
        loseNorth();

        assertThat(ack(south, late).outcome()).isEqualTo(Outcome.CANCELLED_ON_ARRIVAL);
    }

    @Test
    void aFormerPrimaryForgetsItsTailThatWasCutAndKnowsWhatWasMatched() {
        List<Action> resting = rest(10);
        SimulatedClient client = newClientAt(north);
        isolate(north);
        Action lost = bid();
        strand(north, client, List.of(lost));
        runUntil("South's takeover", 2 * SECOND, () -> south.isIn(Phase.PRIMARY));
        resting.addAll(rest(10));
        network.heal();
        runUntil("North's return", 10 * SECOND, () -> north.isIn(Phase.PRIMARY));

        assertThat(ack(south, cancelOf(lost)).outcome()).isEqualTo(Outcome.RESERVED);
        assertKnown(resting);
    }

    @Test
    void aBackupNeverNotesATailThatIsLaterCut() {
        List<Action> resting = rest(10);
        SimulatedClient client = newClientAt(north);
        cut(north, west);
        cut(south, west);
        slowSyncs(north, 2 * SECOND);
        send(north, 1);
        world.runFor(5 * MS);
        FakeDisk beforeTheTail = north.disk.copy();
        List<Action> lost = Stream.generate(this::bid).limit(20).toList();
        strand(south, client, lost);
        isolate(south);
        north.kill();
        north.disk.restore(beforeTheTail); // A dying process may write all that is queued by then.
        north.startIfDown();
        join(north, west);
        runUntil("North's new epoch", 5 * SECOND, () -> north.isIn(Phase.PRIMARY));
        network.heal();
        venue.awaitAllServing();
        resting.addAll(rest(30));
        loseNorth();

        assertThat(lost).allMatch(order -> ack(south, cancelOf(order)).outcome() == Outcome.RESERVED);
        assertKnown(resting);
    }

    @Test
    void aReplicaThatJumpedToACheckpointKnowsTheIdsFromBeforeDuringAndAfter() {
        List<Action> resting = rest(10);
        isolate(west);
        resting.addAll(rest(1000));
        network.heal();
        runUntilLogged(west, "jumps to position", 20 * SECOND);
        venue.awaitAllServing();
        List<Action> later = rest(10);
        handOver(north, west);

        assertSequencedWithoutTheMatcher(west, later);
        assertKnown(resting);
    }

    @Test
    void soDoesOneThatStartedFromItsOwnCheckpoint() {
        List<Action> resting = rest(300);
        restartProcess(south);
        assertThat(south.replica().position()).isPositive();
        venue.awaitAllServing();
        List<Action> later = rest(10);
        loseNorth();

        assertSequencedWithoutTheMatcher(south, later);
        assertKnown(resting);
    }

    @Test
    void andOneWhoseMatcherFellBehindTheJournalsMemory() {
        List<Action> resting = rest(10);
        long before = journal(south).end();
        south.loop().stallSpawned(SECOND);
        while (journal(south).end() - before < journal(south).memory() * 9 / 8) {
            resting.add(bid());
            clientAt(north).submit(resting.get(resting.size() - 1), false);
            world.runFor(MS / 2);
        }
        assertThat(south.replica().matchedOffset()).isLessThanOrEqualTo(before);
        venue.settle();
        loseNorth();

        assertKnown(resting);
    }

    @Test
    void theEndOfADayHidesNoId() {
        Action ended = bid();
        ended.timeInForce = TimeInForce.DAY;
        ack(north, ended);
        Operator.changeRules(venue, north, List.of(Setting.DayEnd.NONE.next()), objection -> {});
        List<Action> resting = rest(10);
        assertThat(clientAt(south).venueCancels.size()
                        + clientAt(north).venueCancels.size())
                .isOne();
        loseNorth();

        assertThat(ack(south, ended).repeat()).isTrue();
        assertThat(ack(south, cancelOf(ended)).outcome()).isEqualTo(Outcome.REFUSED_NO_OPEN_ORDER);
        assertSequencedWithoutTheMatcher(south, resting);
    }

    @Test
    void anOverrideKeepsTheIdsOfTheReplicaThatRanOn() {
        List<Action> resting = rest(20);
        world.runFor(300 * MS);
        north.losePower();
        restart(west);
        world.runFor(2 * SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        runUntil("South's takeover", 5 * SECOND, () -> south.isIn(Phase.PRIMARY));
        trade(south, 1);

        assertSequencedWithoutTheMatcher(south, resting.subList(0, 10));
        assertKnown(resting.subList(10, 20));
        restartWith(north, FakeDisk::wipe);
    }

    private void assertSequencedWithoutTheMatcher(SimulatedReplica primary, List<Action> resting) {
        SimulatedClient client = newClientAt(primary);
        primary.loop().stallSpawned(200 * MS);
        List<Action> cancels = resting.stream().map(this::cancelOf).toList();
        for (Action cancel : cancels) {
            long before = journal(primary).end();
            client.submit(cancel, false);
            runUntil("the entry of " + cancel, 5 * MS, () -> journal(primary).end() > before);
        }
        runUntil("their acks", SECOND, () -> cancels.stream().allMatch(cancel -> venue.ackOf(cancel) != null));
        assertThat(cancels).map(cancel -> firstAckOf(cancel).outcome()).containsOnly(Outcome.CANCELLED);
    }

    private void assertKnown(List<Action> resting) {
        for (Action order : resting) {
            long first = firstAckOf(order).position();
            assertThat(ack(south, order).position()).isEqualTo(first);
            assertThat(ack(south, cancelOf(order)).outcome()).isEqualTo(Outcome.CANCELLED);
        }
    }

    private Answer firstAckOf(Action action) {
        return Objects.requireNonNull(venue.ackOf(action));
    }

    /** One that was there before may have moved to another site. */
    private SimulatedClient newClientAt(SimulatedReplica place) {
        SimulatedClient client = venue.newClient(place.site, Retries.ALL);
        world.runFor(300 * MS);
        return client;
    }

    /** Waits until a replica has synced a client's orders, which that then gives up. */
    private void strand(SimulatedReplica holder, SimulatedClient client, List<Action> orders) {
        long before = journal(holder).end();
        orders.forEach(order -> client.submit(order, false));
        world.runFor(20 * MS);
        assertThat(journal(holder).synced()).isGreaterThan(before);
        client.core().close();
        venue.clients.remove(client);
    }

    private void loseNorth() {
        world.runFor(10 * MS);
        north.losePower();
        runUntil("South's takeover", 2 * SECOND, () -> south.isIn(Phase.PRIMARY));
        trade(south, 1);
    }

    private void handOver(SimulatedReplica from, SimulatedReplica to) {
        world.runFor(300 * MS);
        assertThat(Operator.handOver(venue, venue.venue, from, to.site)).isEmpty();
        runUntil("the handover", 2 * SECOND, () -> to.isIn(Phase.PRIMARY));
        trade(to, 1);
    }

    private List<Action> rest(int count) {
        var resting = new ArrayList<Action>();
        for (int i = 0; i < count; i++) {
            resting.add(bid());
            ack(south, resting.get(i));
        }
        return resting;
    }

    private Action bid() {
        var bid = new Action();
        bid.account = 1;
        bid.instrument = 1;
        bid.clientId.setText("id-" + ++ids);
        bid.price = 1;
        bid.quantity = 10;
        return bid;
    }

    private Action cancelOf(Action order) {
        Action cancel = bid();
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(order.clientId);
        return cancel;
    }
}
