package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.journal.CommitLog;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.shardprotocol.sbe.Phase;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** South's journal is rolled back and its history is not. Then an operator gives up what only that history shows. */
final class StaleHistoryTest extends Scenario {
    @Test
    void eventsThatAnOverrideGaveUpAreNeverServed() {
        world.runFor(300 * MS);
        FakeDisk old = south.disk.copy();
        west.kill();
        trade(south, 2);
        world.runFor(3 * SECOND);
        venue.acceptLoss();
        venue.losePower(Site.NORTH);
        restartWith(south, disk -> {
            rollBack(disk.folder("journal"), old.folder("journal"));
            disk.erase(CommitLog.NAME);
        });
        south.expectAlarm();
        west.startIfDown();
        world.runFor(SECOND);

        resumeWithoutNorth();

        assertThat(south.isIn(Phase.DIVERGED)).isTrue();
        assertThat(timesLogged("ALARM: stopped serving: its history holds events"))
                .isEqualTo(1);

        restartKeeperOf(south);
        restartWith(south, FakeDisk::wipe);
        world.runFor(SECOND);
        resumeWithoutNorth();

        assertThat(Era.of(ack(venue.newClient(Site.SOUTH, 9, Cursors.NONE), order())
                        .epoch()))
                .isPositive();
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void theyAreNotServedAfterAJumpOverTheErasStartEither() {
        FakeDisk stale = loseWhatSouthHolds(2);
        tradePastTheKeptJournal();

        returnWithOnlyTheHistoryOf(stale);
        south.expectAlarm();
        world.runFor(3 * SECOND);

        assertThat(south.isIn(Phase.DIVERGED)).isTrue();
        assertThat(timesLogged("ALARM: stopped serving: its history holds events"))
                .isEqualTo(1);
        restartWith(south, FakeDisk::wipe);
    }

    @Test
    void aHistoryThatSurvivedTheOverrideIsKeptInSuchAJump() {
        FakeDisk whole = loseWhatSouthHolds(0);
        tradePastTheKeptJournal();

        returnWithOnlyTheHistoryOf(whole);
        runUntilLogged(south, "jumps to position");

        runUntil("South's return", 3 * SECOND, south::isServing);
    }

    /** Returns South's disk, which the shard has gone on without. */
    private FakeDisk loseWhatSouthHolds(int lostOrders) {
        world.runFor(300 * MS);
        west.kill();
        send(south, lostOrders);
        world.runFor(3 * SECOND);
        venue.acceptLoss();
        south.kill();
        restartWith(north, FakeDisk::wipe);
        west.startIfDown();
        world.runFor(SECOND);
        assertThat(Operator.resume(venue, north, Site.SOUTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.SOUTH)).isEmpty();
        world.runFor(3 * SECOND);
        return south.disk.copy();
    }

    private void returnWithOnlyTheHistoryOf(FakeDisk old) {
        restartWith(south, disk -> {
            disk.wipe();
            rollBack(disk.folder("history"), old.folder("history"));
        });
    }

    private void tradePastTheKeptJournal() {
        SimulatedClient client = venue.newClient(Site.NORTH, 9, Cursors.NONE);
        while (journal(north).start() == 0 || journal(west).start() == 0) {
            ack(client, order());
        }
    }

    private void resumeWithoutNorth() {
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        world.runFor(3 * SECOND);
    }

    private static void rollBack(Disk journal, Disk old) {
        for (String name : old.list()) {
            try (DiskFile from = old.open(name);
                    DiskFile to = journal.open(name)) {
                var bytes = ByteBuffer.allocate((int) from.size());
                from.read(0, bytes);
                to.write(0, bytes.flip());
            }
        }
    }
}
