package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** An operator resumes from the journal of a deposed primary, whose end a later epoch had replaced. */
final class DeposedTailTest extends Scenario {
    private static final int SOUTHS_SESSION = 2;

    @Test
    @KnownBug("resume-revives-deposed-tail")
    void aCursorThatCoversWhatTheLaterEpochAckedIsRefused() {
        strandOrdersInNorth(30);
        clientAt(north).core().close();
        trade(south, 2);
        world.runFor(300 * MS);
        Cursors lost = clientAt(south).core().reportCursors();
        venue.acceptLoss();
        venue.clients.forEach(client -> client.core().close());
        west.kill();
        restartWith(south, FakeDisk::wipe);
        network.heal();
        world.runFor(2 * SECOND);
        Operator.resume(venue, north, Site.WEST);
        Operator.resume(venue, south, Site.WEST);
        world.runFor(3 * SECOND);
        restartWith(west, FakeDisk::wipe);

        SimulatedClient client = venue.newClient(Site.SOUTH, SOUTHS_SESSION, lost);
        world.runFor(3 * SECOND);

        assertThat(client.refusals).singleElement().asString().contains("were lost when an operator resumed");
    }
}
