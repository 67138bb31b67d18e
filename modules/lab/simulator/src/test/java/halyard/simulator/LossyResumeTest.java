package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.HistoryChange;
import halyard.client.Subscription;
import halyard.fakeruntime.FakeDisk;
import halyard.orders.Era;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Actions that only North and South held are lost, and an operator resumes with West and an old disk of South's. */
final class LossyResumeTest extends Scenario {
    private static final String LOST = "were lost when an operator resumed the shard";
    private static final int SOUTHS_SESSION = 2;

    private Cursors reportsBeforeTheLoss = Cursors.NONE;
    private Cursors reportsAtTheFirstLostAck = Cursors.NONE;
    private Cursors lostReports = Cursors.NONE;
    private Cursors feedBeforeTheLoss = Cursors.NONE;
    private Cursors lostFeed = Cursors.NONE;
    private long lastSurvivor;

    @BeforeEach
    void loseTenActionsAndResume() {
        trade(south, 3);
        world.runFor(300 * MS);
        reportsBeforeTheLoss = clientAt(south).core().reportCursors();
        feedBeforeTheLoss = clientAt(south).core().feedCursors();
        lastSurvivor = south.replica().position();
        FakeDisk old = south.disk.copy();
        west.kill();
        clientAt(west).core().close();
        trade(south, 1);
        reportsAtTheFirstLostAck = clientAt(south).core().reportCursors();
        trade(south, 9);
        world.runFor(300 * MS);
        lostReports = clientAt(south).core().reportCursors();
        lostFeed = clientAt(south).core().feedCursors();

        venue.acceptLoss();
        cut(north, south);
        cut(north, west);
        restartWith(south, disk -> disk.restore(old));
        west.startIfDown();
        world.runFor(SECOND);
        assertThat(Operator.resume(venue, south, Site.NORTH)).isEmpty();
        assertThat(Operator.resume(venue, west, Site.NORTH)).isEmpty();
        runUntil("the resume", 2 * SECOND, () -> south.isServing() && west.isServing());
        world.runFor(SECOND);
    }

    @AfterEach
    void emptyTheReplicaThatWasLeftOut() {
        restartWith(north, FakeDisk::wipe);
    }

    @Test
    void aRunningGatewayServesTheNewHistoryByItself() {
        SimulatedClient client = venue.newClient(Site.SOUTH, 9, Cursors.NONE);
        SimulatedClient.Answer ack = ack(client, order());

        assertThat(client.core().gateway())
                .extracting(gateway -> gateway.site())
                .isEqualTo(Site.SOUTH);
        // Behind the epoch's start, the directory's word that it is complete in this era, the rank and the generation.
        assertThat(ack.position()).isEqualTo(lastSurvivor + 5);
        assertThat(Era.of(ack.epoch())).isEqualTo(1);
    }

    @Test
    void aFirstLogonAtALostPositionStartsAtTheCut() {
        SimulatedClient sender = venue.newClient(Site.SOUTH, SOUTHS_SESSION, Cursors.NONE);
        long position = ack(sender, order()).position();
        sender.core().close();
        var unheard = new Cursors(venue.venue.id(), List.of(), "from.0_" + position);

        var reader = new ReportLog(venue, Site.SOUTH, SOUTHS_SESSION, unheard);
        world.runFor(300 * MS);
        reader.core.close();

        assertThat(reader.reports)
                .filteredOn(report -> report.contains(" ACTION "))
                .hasSize(1);
    }

    @Test
    void aConnectedClientIsToldThatWhatItSawIsLost() {
        assertThat(clientAt(south).refusals).isNotEmpty().allMatch(reason -> reason.contains(LOST));
        assertThat(clientAt(south).core().isClosed()).isTrue();
    }

    @Test
    void itIsToldTheCutAndGoesOnFromThere() {
        HistoryChange change = clientAt(south).historyChanges.get(0);

        SimulatedClient next = venue.newClient(Site.SOUTH, SOUTHS_SESSION, change.resumeFrom());

        assertThat(change.voids(0, lastSurvivor)).isFalse();
        assertThat(change.voids(0, lastSurvivor + 1)).isTrue();
        assertThat(ack(next, order()).position()).isGreaterThan(lastSurvivor);
        world.runFor(300 * MS);
        assertThat(next.refusals).isEmpty();
        assertThat(next.core().reportCursors().shards().get(0).number())
                .isEqualTo(reportsBeforeTheLoss.shards().get(0).number() + 1);
    }

    @Test
    void aLostCursorIsRefusedAlsoOnceTheNewHistoryHasGrownPastIt() {
        tradeOnAndRestartSouthsGateway();

        for (Cursors cursors : List.of(lostReports, reportsAtTheFirstLostAck)) {
            SimulatedClient client = venue.newClient(Site.SOUTH, SOUTHS_SESSION, cursors);
            world.runFor(300 * MS);
            assertThat(client.refusals).singleElement().asString().contains(LOST);
            assertThat(client.core().reportCursors()).isEqualTo(cursors);
        }
    }

    @Test
    void aSubscriberWithALostCursorIsToldAndGoesOnFromASnapshot() {
        tradeOnAndRestartSouthsGateway();
        SimulatedClient reader = venue.newReader(Site.SOUTH);
        reader.subscribe(new Subscription(List.of(), true, lostFeed));
        world.runFor(300 * MS);
        assertThat(reader.refusals).singleElement().asString().contains(LOST);

        reader.subscribe(Subscription.WHOLE_VENUE);
        world.runFor(300 * MS);
        assertThat(reader.core().feedPosition(0)).isEqualTo(south.replica().position());
    }

    @Test
    void cursorsFromBeforeTheLossGoOn() {
        tradeOnAndRestartSouthsGateway();
        SimulatedClient client = venue.newClient(Site.SOUTH, SOUTHS_SESSION, reportsBeforeTheLoss);
        client.subscribe(new Subscription(List.of(), true, feedBeforeTheLoss));
        world.runFor(300 * MS);

        assertThat(client.refusals).isEmpty();
        assertThat(client.streamPosition(0)).isEqualTo(south.replica().position());
    }

    @Test
    void aGatewayThatHearsOnlyTheOldHistoryTurnsALaterCursorAway() {
        SimulatedClient first = venue.newClient(Site.SOUTH, SOUTHS_SESSION, reportsBeforeTheLoss);
        world.runFor(300 * MS);
        Cursors cursors = first.core().reportCursors();
        first.core().close();

        SimulatedClient moved = venue.newClient(Site.NORTH, SOUTHS_SESSION, cursors);
        world.runFor(SECOND);
        assertThat(moved.core().reportCursors()).isEqualTo(cursors);
        assertThat(timesLogged("has yet to hear of shard 0's era 1")).isPositive();
    }

    private void tradeOnAndRestartSouthsGateway() {
        SimulatedClient other = venue.newClient(Site.SOUTH, 9, Cursors.NONE);
        for (int i = 0; i < 20; i++) {
            ack(other, order());
        }
        venue.gateway(Site.SOUTH).loop().kill();
        venue.gateway(Site.SOUTH).startIfDown();
        world.runFor(300 * MS);
    }
}
