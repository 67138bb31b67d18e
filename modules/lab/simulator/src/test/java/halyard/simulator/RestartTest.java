package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica can't tell whether its disk is the one that it last wrote. */
final class RestartTest extends Scenario {
    @Test
    void aShardWaitsWhenItsOnlyCurrentCopyIsCutOff() {
        isolate(west);
        FakeDisk old = south.disk.copy();
        trade(north, 10);
        restartWith(south, disk -> disk.restore(old));
        network.heal();
        isolate(north);

        assertNoAckFor(send(south, 1), 5 * SECOND);

        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
        assertThat(timesLogged("leads epoch")).isEqualTo(1);
    }

    @Test
    void aRestartedReplicasSyncsDoNotCountUntilItHasHeardBothPeers() {
        isolate(west);
        restart(south);
        List<Action> sent = send(north, 2);
        long position = north.replica().position();

        assertNoAckFor(sent, 2 * SECOND);

        assertThat(journal(south).synced()).isEqualTo(journal(north).end());
        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
        assertThat(south.replica().position()).isLessThanOrEqualTo(position);
    }

    @Test
    void whatPeersSaidBeforeARestartDoesNotEndTheRecovery() {
        block(west, south);
        world.runFor(100 * MS);
        restartWith(south, FakeDisk::wipe);
        west.loop().pause();
        network.heal();

        world.runFor(SECOND);

        assertThat(south.isIn(Phase.RECOVERING)).isTrue();
    }

    @Test
    void aRecoveryCopiesEvenWhatThePrimaryHasNotSynced() {
        south.losePower();
        trade(north, 250); // So that the copy outlasts North's sync of South's run.
        slowSyncs(north, 450 * MS);
        block(north, west);
        send(north, 90);
        world.runFor(10 * MS);
        long stamped = journal(north).end();
        north.loop().setSendWindow(1024);
        network.heal();
        network.setDelay(0, 1, 10 * MS, 0);
        network.setDelay(1, 2, MS, 0);
        south.startIfDown();
        slowSyncs(south, 450 * MS);

        runUntil(
                "South's next run",
                SECOND,
                () -> south.isUp() && journal(south).state().latestRun(1) > 1);
        assertThat(journal(north).synced()).isLessThan(stamped);
        slowSyncs(north, MS);
        runUntilLogged(south, "has caught up");

        assertThat(journal(south).synced()).isGreaterThanOrEqualTo(stamped);
    }

    @Test
    void afterAPowerCutEverywhereTwoWaitForTheThird() {
        venue.replicas.forEach(SimulatedReplica::losePower);
        north.startIfDown();
        south.startIfDown();
        assertNoAckFor(send(north, 1), 3 * SECOND);
        assertThat(timesLogged("leads epoch")).isEqualTo(1);

        west.startIfDown();

        assertThat(trade(north, 1).epoch()).isEqualTo(6);
    }

    @Test
    void votingInATakeoverByAllThreeDoesNotEndARecovery() {
        venue.replicas.forEach(Scenario::restart);
        runUntilLogged(north, "leads epoch");
        isolate(north);

        world.runFor(3 * SECOND);

        assertThat(List.of(south, west)).allMatch(replica -> replica.isIn(Phase.RECOVERING));
    }

    @Test
    void theOthersRecoverFromAWinnerWhoseStartRecordIsNotYetFinal() {
        venue.replicas.forEach(Scenario::restart);

        runUntilLogged(south, "has caught up");

        assertThat(journal(north).lastEpoch()).isEqualTo(6);
        assertThat(journal(north).knownFinal()).isLessThan(journal(north).end());
    }

    @Test
    void finalityDoesNotGoBackWhenSouthRestartsWhileWestLags() {
        slowSyncs(west, 300 * MS);
        long position = trade(north, 10).position();
        long known = journal(north).knownFinal();

        restart(south);
        world.runFor(10 * MS);

        assertThat(journal(north).knownFinal()).isEqualTo(known);
        assertThat(trade(north, 1).position()).isEqualTo(position + 1);
    }

    @Test
    void powerCutsToOneTwoAndThreeSitesAndThenAnEmptyDiskLoseNothing() {
        for (int sites = 1; sites <= Site.COUNT; sites++) {
            send(south, 20);
            world.runFor(2 * MS);
            venue.replicas.subList(0, sites).forEach(replica -> venue.losePower(replica.site));
            world.runFor(500 * MS);
            healAndSettle();
        }
        long position = north.replica().position();

        venue.replicas.forEach(SimulatedReplica::losePower);
        north.tamper(FakeDisk::wipe);
        healAndSettle();

        assertThat(north.replica().position()).isGreaterThan(position);
    }

    @Test
    void twoRestartsInARowNeedNoOperator() {
        trade(north, 150);
        restart(south);
        world.runFor(MS);
        restart(south);

        runUntilLogged(south, "has caught up");
    }

    @Test
    void aReplicaFromBehindTheOldestSegmentRejoinsByCheckpoint() {
        west.kill();
        trade(north, 600);
        assertThat(journal(north).start()).isGreaterThan(journal(west).end());

        healAndSettle();

        assertThat(venue.tally.of(Milestone.CHECKPOINT_COPY)).isEqualTo(1);
    }

    @Test
    void twoEmptyDisksBesideAUsedOneHaltUntilAnOperatorResumes() {
        restartWith(north, FakeDisk::wipe);
        restartWith(south, FakeDisk::wipe);
        assertNoAckFor(send(west, 1), 5 * SECOND);

        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();

        north.expectAlarm();

        assertThat(trade(west, 1).sequence()).isGreaterThan(5);
        assertThat(north.isIn(Phase.DIVERGED)).isTrue();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void anOldCopyBesideAnEmptyDiskHalts() {
        FakeDisk old = north.disk.copy();
        isolate(west);
        trade(north, 10);
        north.losePower();
        FakeDisk kept = north.disk.copy();
        restartWith(north, disk -> disk.restoreFiles(old));
        restartWith(south, FakeDisk::wipe);
        network.heal();

        assertNoAckFor(send(west, 1), 5 * SECOND);
        assertThat(timesLogged("note: halted: two folders are empty or damaged"))
                .isPositive();
        restartWith(north, disk -> disk.restore(kept));
    }

    @Test
    void aShardWhoseFoldersAreAllGoneHalts() {
        venue.replicas.forEach(SimulatedReplica::losePower);
        List<FakeDisk> kept =
                venue.replicas.stream().map(replica -> replica.disk.copy()).toList();
        for (SimulatedReplica replica : venue.replicas) {
            restartWith(replica, disk -> {
                disk.delete("checkpoint");
                List.of(disk.folder("journal"), disk.folder("history"))
                        .forEach(each -> each.list().forEach(each::delete));
            });
        }
        world.runFor(5 * SECOND);

        assertThat(timesLogged("leads epoch")).isEqualTo(1);
        assertThat(timesLogged("note: halted: two folders are empty or damaged"))
                .isPositive();
        venue.replicas.forEach(SimulatedReplica::kill);
        venue.replicas.forEach(replica -> restartWith(replica, disk -> disk.restore(kept.get(replica.site.ordinal()))));
    }

    @Test
    void twoEmptyDisksDoNotRecoverFromAPrimaryThatTheyDeposed() {
        network.setDelay(0, 2, MS, 0);
        network.setDelay(1, 2, MS, 0);
        world.runFor(100 * MS);
        isolate(north);
        network.resetLinksOf(north.loop());
        assertThat(trade(south, 1).epoch()).isEqualTo(4);
        south.losePower();
        FakeDisk kept = south.disk.copy();
        restartWith(south, FakeDisk::wipe);
        restartWith(west, FakeDisk::wipe);
        network.heal();

        assertNoAckFor(send(north, 1), 3 * SECOND);
        assertThat(timesLogged("note: halted: two folders are empty or damaged"))
                .isPositive();
        restartWith(south, disk -> disk.restore(kept));
    }

    @Test
    void aReplicaThatAnOperatorLeftOutIsRefusedUntilItIsEmptied() {
        north.losePower();
        restart(south);
        assertNoAckFor(send(west, 1), 2 * SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        trade(south, 3);

        north.startIfDown();
        north.expectAlarm();
        runUntilLogged(north, "an operator let the shard go on without it");
        assertThat(trade(north, 1).epoch()).isEqualTo(south.replica().epoch());
        assertThat(north.isIn(Phase.DIVERGED)).isTrue();

        restartWith(north, FakeDisk::wipe);
        runUntilLogged(north, "has caught up");
    }

    @Test
    void aShardWithAPrimaryRefusesTheOverride() {
        assertThat(Operator.resume(venue, south, Site.WEST)).isEqualTo("the shard has a primary");
    }
}
