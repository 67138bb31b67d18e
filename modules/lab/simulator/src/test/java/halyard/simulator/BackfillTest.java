package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.simulator.SimulatedClient.Answer;
import org.junit.jupiter.api.Test;

/** An emptied replica counts as a copy before it has its older events. */
final class BackfillTest extends Scenario {
    private static final String JUMPED_FIRST = "older events for later";
    private static final String FILLED = "has all of its older events";

    @Override
    ReplicaSettings settings() {
        return ReplicaSettings.tiny().keepingRecent(8 << 10);
    }

    @Test
    void itConfirmsAcksAndLetsWestLeadWhenThePrimaryIsLost() {
        Action old = order();
        Answer first = ack(north, old);
        emptyAndSlowItsBackfill(south);

        north.losePower();
        trade(west, 20);
        assertThat(ack(west, old).sequence()).isEqualTo(first.sequence());
        assertThat(west.isIn(Phase.PRIMARY)).isTrue();
        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
        assertThat(timesLogged(FILLED)).isZero();
    }

    @Test
    void itIsNoSuccessorUntilItHasAllAndThenKnowsTheOldestId() {
        Action old = order();
        Answer first = ack(north, old);
        emptyAndSlowItsBackfill(south);
        isolate(west);
        trade(north, 300);
        north.replica().handOver();
        world.runFor(500 * MS);
        assertThat(north.isIn(Phase.PRIMARY)).isTrue();

        healAndSettle();
        north.losePower();
        runUntil("South's lead", 2 * SECOND, () -> south.isIn(Phase.PRIMARY));
        assertThat(ack(south, old).sequence()).isEqualTo(first.sequence());
    }

    @Test
    void aRestartGoesOnFromTheLastFileThatWasFetched() {
        emptyAndSlowItsBackfill(south);
        runUntilLogged(south, "history: fetched events-0000000000000000");
        south.losePower();
        south.startIfDown();
        runUntilLogged(south, FILLED);
        assertThat(timesLogged("history: fetched events-0000000000000000")).isOne();
        assertThat(timesLogged("blocks are missing")).isZero();
    }

    @Test
    void aPowerCutInTheJumpStopsNoAckAndKeepsTheCheckpoint() {
        trade(north, 1500);
        world.runFor(SECOND);
        restartWith(south, FakeDisk::wipe);
        runUntilLogged(south, "jumps to position");

        south.losePower();
        south.startIfDown();

        assertThat(longestPauseWhileTrading(north, 450 * MS)).isLessThan(100 * MS);
        assertThat(timesLogged("ignores its checkpoint")).isZero();
        assertThat(south.replica().position()).isGreaterThan(1500);
    }

    @Test
    void itDoesNotCountWhileOnlyOnePeerHasWhatItLacks() {
        trade(north, 100);
        isolate(west);
        trade(north, 1500);
        restartKeeperOf(south);
        restartWith(south, FakeDisk::wipe);
        runUntilLogged(south, "jumps to position");
        assertThat(timesLogged(JUMPED_FIRST)).isZero();
    }

    @Test
    void underAnOverrideOnePeerIsEnough() {
        Action old = order();
        Answer first = ack(north, old);
        leaveWestWithAnEmptySouth();

        resumeAndSlowTheBackfill();

        trade(west, 20);
        assertThat(ack(west, old).sequence()).isEqualTo(first.sequence());
        assertThat(timesLogged(FILLED)).isZero();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void anOverrideEndsACopyOfTheHistoryThatHadBegun() {
        leaveWestWithAnEmptySouth();
        runUntilLogged(south, "history: archived");

        resumeAndSlowTheBackfill();

        trade(west, 5);
        assertThat(timesLogged(FILLED)).isZero();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void aSecondStandInCountsWhileTheFirstIsStillFetching() {
        leaveWestWithAnEmptySouth();
        resumeAndSlowTheBackfill();
        trade(west, 5);

        restartWith(north, FakeDisk::wipe);

        runUntilLogged(north, JUMPED_FIRST);
        assertThat(timesLogged(FILLED)).isZero();
    }

    @Test
    void oneThatWasLongAwayCountsBeforeItHasWhatItMissed() {
        trade(north, 300);
        south.losePower();
        for (int i = 0; i < 100; i++) {
            send(north, 30);
            trade(north, 1);
        }
        south.startIfDown();
        awaitJumpAndSlowTheBackfill(south);
        world.runFor(SECOND);

        west.losePower();

        trade(north, 20);
        assertThat(timesLogged(FILLED)).isZero();
    }

    @Test
    void aLostCheckpointIsReplacedWithoutReadingTheOldEvents() {
        trade(north, 1500);
        // It must read the events since its checkpoint, and this cap could make old ones of those too.
        for (long size = sizeOf(south, "checkpoint"); sizeOf(south, "checkpoint") == size; ) {
            trade(north, 1);
        }
        trade(north, 20);
        world.runFor(2 * SECOND);

        restartWith(south, disk -> disk.delete("checkpoint"));
        venue.replicas.forEach(replica -> replica.loop().setWorkerLatency("archive", 20 * SECOND, 20 * SECOND));

        runUntil("South's return", 5 * SECOND, south::isServing);
    }

    @Test
    void anotherEmptiedReplicaCopiesFromThePeerThatHasAll() {
        emptyAndSlowItsBackfill(north);
        restartWith(west, FakeDisk::wipe);
        west.loop().stall(300 * MS); // So that it hears both peers in one turn, and has a choice.
        runUntilLogged(west, "copies a checkpoint");

        assertThat(log)
                .filteredOn(line -> west.wrote(line) && line.text().contains("copies a checkpoint"))
                .last()
                .matches(line -> line.text().endsWith("from south"));
        assertThat(log)
                .as("North is still fetching")
                .noneMatch(line -> north.wrote(line) && line.text().contains(FILLED));
    }

    @Test
    void andLeavesTheOneThatIsStillFetchingIfItHeardThatFirst() {
        emptyAndSlowItsBackfill(north);
        cut(south, west);
        restartWith(west, FakeDisk::wipe);
        runUntilLogged(west, "copies a checkpoint from north");

        network.heal();

        runUntilLogged(west, "copies a checkpoint from south", SECOND);
        runUntil("West's return", 5 * SECOND, west::isServing);
        assertThat(log)
                .as("North is still fetching")
                .noneMatch(line -> north.wrote(line) && line.text().contains(FILLED));
    }

    @Test
    void itLeavesAPeerWhoseArchiveHangs() {
        trade(north, 1500);
        world.runFor(2 * SECOND);
        north.loop().setWorkerLatency("archive", 20 * SECOND, 20 * SECOND);

        restartWith(south, FakeDisk::wipe);
        runUntilLogged(south, FILLED, 10 * SECOND);

        assertThat(timesLogged("repairs its history"))
                .as("pages that North fetched to pass them on")
                .isZero();
    }

    @Test
    @KnownBug("shard-waits-for-its-past")
    void twoThatAreStillFetchingGoOnWithoutTheOnlyWholeOne() {
        emptyAndSlowItsBackfill(south);
        restartWith(west, FakeDisk::wipe);
        awaitJumpAndSlowTheBackfill(west);
        world.runFor(SECOND);

        north.losePower();
        Action order = send(south, 1).get(0);
        world.runFor(2 * SECOND);

        assertThat(venue.ackOf(order)).isNotNull();
    }

    @Test
    void meanwhileEveryNoteSaysWhatIsLacking() {
        emptyAndSlowItsBackfill(south);
        restartWith(west, FakeDisk::wipe);
        awaitJumpAndSlowTheBackfill(west);
        world.runFor(SECOND);

        north.losePower();
        world.runFor(2 * SECOND);
        assertThat(south.replica().note()).contains("has the older events", "Bring back north");

        restartWith(north, FakeDisk::wipe);
        world.runFor(SECOND);
        assertThat(venue.replicas)
                .allSatisfy(each -> assertThat(each.replica().note()).contains("has the older events"));
    }

    private void leaveWestWithAnEmptySouth() {
        trade(north, 6000);
        world.runFor(SECOND);
        north.losePower();
        restartWith(south, FakeDisk::wipe);
        world.runFor(200 * MS);
    }

    private void resumeAndSlowTheBackfill() {
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        awaitJumpAndSlowTheBackfill(south);
    }

    private void emptyAndSlowItsBackfill(SimulatedReplica replica) {
        trade(north, 1500);
        world.runFor(SECOND);
        restartWith(replica, FakeDisk::wipe);
        awaitJumpAndSlowTheBackfill(replica);
        world.runFor(SECOND);
    }

    private void awaitJumpAndSlowTheBackfill(SimulatedReplica replica) {
        runUntilLogged(replica, JUMPED_FIRST);
        world.runFor(2 * MS);
        replica.loop().setWorkerLatency("backfill", SECOND, SECOND);
    }
}
