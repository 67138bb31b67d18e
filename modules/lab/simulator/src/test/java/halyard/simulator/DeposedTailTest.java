package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Site;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator resumes from the journal of a deposed primary, whose end a later epoch had replaced. */
final class DeposedTailTest extends Scenario {
    private static final int NORTHS_SESSION = 1;
    private static final int SOUTHS_SESSION = 2;

    private Cursors beforeTheCut = Cursors.NONE;
    private Cursors norths = Cursors.NONE;
    private Cursors lost = Cursors.NONE;

    @BeforeEach
    void loseWhatSouthAckedAndResumeFromNorth() {
        world.runFor(300 * MS);
        beforeTheCut = clientAt(south).core().reportCursors();
        norths = clientAt(north).core().reportCursors();
        strandOrdersInNorth(30);
        clientAt(north).core().close();
        trade(south, 2);
        world.runFor(300 * MS);
        lost = clientAt(south).core().reportCursors();
        venue.acceptLoss();
        venue.clients.forEach(client -> client.core().close());
        west.kill();
        restartWith(south, FakeDisk::wipe);
        restartProcess(north); // Or what South sent would still arrive.
        network.heal();
        world.runFor(2 * SECOND);
        Operator.resume(venue, north, Site.WEST);
        Operator.resume(venue, south, Site.WEST);
        world.runFor(3 * SECOND);
        restartWith(west, FakeDisk::wipe);
        assertThat(north.replica().position()).isGreaterThan(30);
    }

    @Test
    void aCursorThatCoversWhatTheLaterEpochAckedIsRefused() {
        assertThat(logOnWith(lost).refusals).singleElement().asString().contains("were lost when an operator resumed");
    }

    @Test
    void aCursorFromBeforeTheCutGoesOn() {
        SimulatedClient client = logOnWith(beforeTheCut);

        assertThat(client.refusals).isEmpty();
        assertThat(client.core().reportPosition(0)).isEqualTo(north.replica().position());
    }

    @Test
    void aCursorOfTheNewEraGoesOn() {
        SimulatedClient first = logOnWith(Cursors.NONE);
        Cursors reconciled = first.core().reportCursors();
        first.core().close();

        assertThat(logOnWith(reconciled).refusals).isEmpty();
    }

    @Test
    void soDoesOneFromItsFirstReportOfTheEndThatWasKept() {
        SimulatedClient first = venue.newClient(Site.NORTH, NORTHS_SESSION, norths);
        long seen = norths.shards().get(0).position();
        runUntil("a report", 3 * SECOND, () -> first.core().reportPosition(0) > seen);
        Cursors midway = first.core().reportCursors();
        first.core().close();

        SimulatedClient next = venue.newClient(Site.NORTH, NORTHS_SESSION, midway);
        world.runFor(3 * SECOND);

        assertThat(next.refusals).isEmpty();
    }

    private SimulatedClient logOnWith(Cursors cursors) {
        SimulatedClient client = venue.newClient(Site.SOUTH, SOUTHS_SESSION, cursors);
        world.runFor(3 * SECOND);
        return client;
    }
}
