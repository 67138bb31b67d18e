package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Era;
import halyard.orders.Site;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard is restored twice from backups of West, so the disks of the second override know nothing of the first. */
final class SecondResumeTest extends Scenario {
    private static final int SESSION = 9;

    private Cursors ofTheFirstOverride = Cursors.NONE;
    private Cursors beforeTheLaterBackupsEnd = Cursors.NONE;
    private Cursors ofTheLaterBackup = Cursors.NONE;

    @BeforeEach
    void restoreAnEarlyBackupAndThenALaterOne() {
        FakeDisk early = backUpWest();
        trade(south, 20);
        world.runFor(300 * MS);
        beforeTheLaterBackupsEnd = clientAt(south).core().reportCursors();
        trade(south, 1);
        FakeDisk later = backUpWest();
        ofTheLaterBackup = clientAt(south).core().reportCursors();
        venue.acceptLoss();

        restore(early, 1);
        SimulatedClient client = venue.newClient(Site.WEST, SESSION, Cursors.NONE);
        ack(client, order());
        ofTheFirstOverride = client.core().reportCursors();
        client.core().close();

        restore(later, 2);
    }

    @AfterEach
    void emptyTheReplicaThatWasLeftOut() {
        restartWith(south, FakeDisk::wipe);
    }

    @Test
    void theEraIsNotUsedAgain() {
        SimulatedClient client = venue.newClient(Site.WEST, SESSION, Cursors.NONE);

        assertThat(Era.of(ack(client, order()).epoch())).isEqualTo(2);
    }

    @Test
    void aCursorOfTheFirstIsRefusedThoughItsPositionIsNowOfAnEarlierEra() {
        SimulatedClient client = venue.newClient(Site.WEST, SESSION, ofTheFirstOverride);
        world.runFor(SECOND);

        assertThat(client.refusals).singleElement().asString().contains("were lost when an operator resumed");
    }

    @Test
    void aCursorFromBeforeTheLaterBackupsLastBatchGoesOn() {
        assertGoesOn(beforeTheLaterBackupsEnd);
    }

    @Test
    void aCursorThatTheLaterBackupCoversGoesOn() {
        assertGoesOn(ofTheLaterBackup);
    }

    private void assertGoesOn(Cursors cursors) {
        SimulatedClient client = venue.newClient(Site.WEST, 2, cursors);
        world.runFor(SECOND);

        assertThat(client.refusals).isEmpty();
        assertThat(client.core().reportPosition(0)).isEqualTo(west.replica().position());
    }

    @Test
    void anEarlierOverrideThatIsFirstHeardOfAfterTheCommandDoesNotPassForIt() {
        FakeDisk backup = backUpWest();
        cut(north, west);

        restore(backup, 3);

        assertThat(Era.of(north.replica().epoch())).isEqualTo(3);
    }

    private FakeDisk backUpWest() {
        world.runFor(300 * MS);
        return west.disk.copy();
    }

    private void restore(FakeDisk backup, int leastEra) {
        venue.clients.forEach(client -> client.core().close());
        venue.gateways.forEach(gateway -> gateway.loop().kill());
        venue.replicas.forEach(SimulatedReplica::kill);
        restartWith(west, disk -> disk.restore(backup));
        restartWith(north, FakeDisk::wipe);
        world.runFor(2 * SECOND);
        assertThat(Operator.resume(venue, north, Site.SOUTH, leastEra)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.SOUTH, leastEra)).isEmpty();
        network.heal();
        runUntil("the resume", 3 * SECOND, () -> north.isServing() && west.isServing());
        venue.gateways.forEach(SimulatedGateway::startIfDown);
        world.runFor(SECOND);
    }
}
