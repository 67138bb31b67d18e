package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.journal.CommitLog;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import halyard.venue.Venue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that fail, fill up, lie, or belong to someone else. */
final class StorageTest extends Scenario {
    private static final String FIRST_SEGMENT = "journal/segment-000000000000";
    private static final long NEARLY_FULL = 500_000;

    @Test
    void aFailedSyncStopsTheNodeAndThePeersGoOn() {
        north.failDisk(true);

        assertThat(trade(south, 2).epoch()).isEqualTo(4);
        assertThat(north.isUp()).isFalse();
    }

    @Test
    void damageInTheMiddleOfAJournalIsNoticedAndRepaired() {
        world.runFor(SECOND);
        long end = journal(south).end();

        restartWith(south, disk -> {
            disk.flipBit(FIRST_SEGMENT, end / 2, 0);
            disk.erase(CommitLog.NAME); // It still has the batch.
        });

        assertThat(journal(south).state().isIncomplete()).isTrue();
        runUntilLogged(south, "has caught up");
        restart(south);
        assertThat(journal(south).end()).isEqualTo(end);
    }

    @Test
    void aTornTailIsNotTakenForDamage() {
        world.runFor(SECOND);
        south.disk.armPowerCut(0, () -> {});
        send(north, 30);
        runUntil("the power cut", SECOND, () -> !south.isUp());

        healAndSettle();

        assertThat(venue.tally.of(Milestone.JOURNAL_DAMAGE)).isZero();
    }

    @Test
    void damageInTheHistoryIsFoundAndRepairedFromAPeer() {
        trade(north, 150);
        world.runFor(SECOND);
        String oldest = south.disk.paths().stream()
                .filter(path -> path.startsWith("history/") && !path.contains("ids-") && !path.contains("counters"))
                .findFirst()
                .orElseThrow();

        south.disk.flipBit(oldest, 600, 0);

        runUntilLogged(south, "repairs its history");
    }

    @Test
    void aStartWithoutTheOldestHistoryFileFetchesThatOneAlone() {
        trade(north, 1500);
        world.runFor(SECOND);
        List<String> files = historyFiles();
        assertThat(files).hasSizeGreaterThan(2);

        south.tamper(disk -> disk.folder("history").delete(files.get(0).substring("history/".length())));
        south.startIfDown();

        assertThat(historyFiles()).containsAll(files);
        runUntilLogged(south, "is whole again");
        healAndSettle();
    }

    private List<String> historyFiles() {
        return south.disk.paths().stream()
                .filter(path -> path.startsWith("history/events"))
                .toList();
    }

    @Test
    void aPrimaryWithTheOnlyNearlyFullDiskHandsOverAndStaysAwayUntilItHasRoom() {
        north.disk.setFreeBytes(NEARLY_FULL);
        assertThat(longestPauseWhileTrading(south, 2 * SECOND)).isLessThan(50 * MS);
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
        assertThat(venue.tally.of(Milestone.DISK_FULL_REJECT)).isZero();
        assertThat(Operator.handOver(venue, venue.venue, south, Site.NORTH)).contains("nearly full");

        north.disk.setFreeBytes(ReplicaSettings.tiny().reservedDiskBytes() + 1);
        world.runFor(20 * SECOND);
        assertThat(timesLogged("hands epoch")).isEqualTo(1);

        north.disk.setFreeBytes(Long.MAX_VALUE / 2);
        runUntil("the return home", 10 * SECOND, venue::isEachShardAtHome);
    }

    @Test
    void disksThatFillTogetherCauseNoHandover() {
        north.disk.setFreeBytes(NEARLY_FULL);
        runUntilLogged(north, "nearly full");
        venue.replicas.forEach(replica -> replica.disk.setFreeBytes(NEARLY_FULL));

        world.runFor(10 * SECOND);
        assertThat(timesLogged("hands epoch")).isZero();
    }

    @Test
    void twoNearlyFullBackupsRejectNewOrdersAndKeepCancels() {
        assertOnlyCancelsAfter(() -> List.of(south, west).forEach(replica -> replica.disk.setFreeBytes(NEARLY_FULL)));
    }

    @Test
    void aNearlyFullPrimaryWithAPeerAwayRejectsNewOrdersAndKeepsCancels() {
        assertOnlyCancelsAfter(() -> {
            west.kill();
            north.disk.setFreeBytes(NEARLY_FULL);
        });
    }

    @Test
    void aNearlyFullBackupThatFinalityNeedsRejectsNewOrdersAndKeepsCancels() {
        assertOnlyCancelsAfter(() -> {
            west.kill();
            south.disk.setFreeBytes(NEARLY_FULL);
        });
    }

    @Test
    void aReplicaWhoseStateDiffersStopsServing() {
        trade(north, 150);
        world.runFor(100 * MS);
        restartWith(south, Doctor::checkpoint);
        south.expectDivergence();

        trade(north, 40);
        world.runFor(200 * MS);

        assertThat(south.isIn(Phase.DIVERGED)).isTrue();
        assertThat(trade(south, 1).epoch()).isEqualTo(3);
        restartWith(south, FakeDisk::wipe);
    }

    @Test
    void aFolderOfAnotherVenueLayoutShardOrSiteIsRefused() {
        Venue own = venue.venue;
        record Claim(Venue venue, Site site, int shard) {}
        for (Claim claim : List.of(
                new Claim(SimulatedVenue.describe(own.id() + 1, 1), Site.SOUTH, 0),
                new Claim(SimulatedVenue.describe(own.id(), 2), Site.SOUTH, 0),
                new Claim(own, Site.SOUTH, 1),
                new Claim(own, Site.WEST, 0))) {
            FakeLoop loop = world.newLoop("stranger", 0);
            assertThatThrownBy(() -> loop.start(self -> new ShardReplica(
                            claim.venue, claim.site, claim.shard, self, south.disk.copy(), ReplicaSettings.tiny())))
                    .hasMessageContaining("the data folder belongs to");
        }
    }

    @Test
    void aReplicaOfAnotherVenueIsRefusedByItsPeers() {
        north.kill();
        FakeLoop loop = world.newLoop("stranger", Site.NORTH.ordinal());
        var stranger = new ShardReplica(
                SimulatedVenue.describe(venue.venue.id() + 1, 1),
                Site.NORTH,
                0,
                loop,
                world.newDisk(),
                ReplicaSettings.tiny());
        loop.start(self -> stranger);

        runUntilLogged(south, "a replica of another venue, shard layout or shard called");

        assertThat(trade(north, 3).epoch()).isEqualTo(4);
        assertThat(stranger.journal().end()).isZero();
        loop.kill();
    }

    @Test
    void aCallerWithAnotherShardLayoutIsRefused() {
        assertThat(Operator.handOver(venue, SimulatedVenue.describe(venue.venue.id(), 2), north, Site.SOUTH))
                .contains("this is shard 0 of 1");
        assertThat(north.isIn(Phase.PRIMARY)).isTrue();
    }

    private void assertOnlyCancelsAfter(Runnable fault) {
        Action resting = order();
        resting.price = resting.side == Side.BUY ? 1 : 1000;
        ack(north, resting);
        fault.run();
        runUntilLogged(north, "rejecting new orders");

        assertNoAckFor(send(north, 1), 500 * MS);
        Action cancel = order();
        cancel.kind = ActionKind.CANCEL;
        cancel.account = resting.account;
        cancel.refId.set(resting.clientId);

        assertThat(venue.tally.of(Milestone.DISK_FULL_REJECT)).isPositive();
        assertThat(ack(north, cancel).outcome()).isEqualTo(Outcome.CANCELLED);
    }
}
