package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The takeover in one round trip to West. */
final class ProposalTest extends Scenario {
    @Test
    void northsSilentLossCostsTheTimeoutAndOneTripToWest() {
        world.after(50 * MS, () -> venue.losePower(Site.NORTH));

        assertThat(longestPauseWhileTrading(south, 600 * MS)).isBetween(120 * MS, 200 * MS);
    }

    @Test
    void westPassesOnWhatOnlyItGotSoThatSouthCanStillPropose() {
        world.after(50 * MS, () -> cut(north, south));
        world.after(60 * MS, () -> send(north, 3));
        world.after(100 * MS, () -> venue.losePower(Site.NORTH));

        assertThat(longestPauseWhileTrading(south, 600 * MS)).isLessThan(270 * MS);
        assertThat(timesLogged("proposes epoch 4")).isEqualTo(1);
        assertThat(timesLogged("fetches the better journal")).isZero();
    }

    @Test
    void aStandbyThatIsALittleBehindCopiesFirstAndThenProposes() {
        cut(north, south);
        cut(south, west);
        long ownEnd = journal(south).end();
        longestPauseWhileTrading(north, 50 * MS);
        world.runFor(100 * MS);
        venue.losePower(Site.NORTH);
        long finalEnd = journal(west).knownFinal();
        assertThat(finalEnd).isGreaterThan(ownEnd + 1024);
        west.loop().setSendWindow(512);
        join(south, west);

        runUntilLogged(south, "asks for epoch");
        assertThat(journal(south).end()).isGreaterThanOrEqualTo(finalEnd);

        assertThat(trade(south, 1).epoch()).isEqualTo(4);
    }

    @Test
    void aProposerWritesNothingUntilWestHasSyncedTheStartRecord() {
        slowSyncs(west, 100 * MS);
        venue.losePower(Site.NORTH);
        long end = journal(south).end();
        runUntilLogged(south, "proposes epoch");
        List<Action> sent = send(south, 3);

        assertNoAckFor(sent, 130 * MS);
        assertThat(journal(south).end()).isGreaterThan(end);
        assertThat(journal(south).synced()).isEqualTo(end);

        runUntilLogged(south, "leads epoch");
        assertThat(journal(west).synced()).isGreaterThan(end);
        assertThat(journal(west).state().promised()).isEqualTo(4);
    }

    @Test
    void westRefusesAProposalThatLacksWhatItHasSinceAcked() {
        List<Action> stranded = strandOrdersInNorth(3);
        world.runFor(80 * MS);
        network.setDelay(Site.NORTH.ordinal(), Site.WEST.ordinal(), MS / 10, 0); // A kill can lose what is in flight.
        network.unblock(Site.NORTH.ordinal(), Site.WEST.ordinal());
        world.runFor(MS);
        north.kill();

        runUntilLogged(south, "proposes epoch 4");
        Action early = send(south, 1).get(0);
        runUntilLogged(south, "withdraws its proposal");

        assertThat(ack(south, stranded.get(0)).epoch()).isEqualTo(3);
        assertThat(ack(south, early).epoch()).isEqualTo(7);
    }

    @Test
    void aProposalThatWestNeverSeesLeavesNoTraceAndIsNotRepeated() {
        venue.losePower(Site.NORTH);
        long end = journal(south).end();
        runUntilLogged(south, "asks for epoch");
        block(south, west);
        runUntilLogged(south, "proposes epoch");
        send(south, 3);

        world.runFor(3 * SECOND);

        assertThat(journal(south).end()).isEqualTo(end);
        assertThat(timesLogged("proposes epoch")).isEqualTo(1);
    }

    @Test
    void aShortPauseOfAPrimaryThatSouthCannotHearStopsNoOrders() {
        cut(north, south);
        world.runFor(2 * SECOND);
        world.after(100 * MS, north.loop()::pause);
        world.after(170 * MS, north.loop()::resume);

        assertThat(longestPauseWhileTrading(west, SECOND)).isLessThan(120 * MS);
    }

    @Test
    void aProposalIsAnsweredEvenIfWestHasHeardThePrimaryAgain() {
        var drawn = new ArrayList<Action>();
        world.after(50 * MS, () -> cut(north, south));
        world.after(70 * MS, north.loop()::pause);
        world.after(140 * MS, north.loop()::resume);
        world.after(200 * MS, () -> drawn.addAll(send(west, 1)));
        world.after(220 * MS, () -> drawn.addAll(send(west, 1)));

        assertThat(longestPauseWhileTrading(west, 600 * MS)).isLessThan(300 * MS);
        assertThat(timesLogged("proposes epoch 4")).isEqualTo(1);
        assertThat(drawn).hasSize(2).allMatch(order -> venue.ackOf(order) != null, "has its ack");
    }

    @Test
    void aPrimaryThatWakesDuringAProposalCostsLittleMoreTime() {
        world.after(50 * MS, north.loop()::pause);
        world.after(180 * MS, north.loop()::resume);

        assertThat(longestPauseWhileTrading(south, 600 * MS)).isLessThan(200 * MS);
        assertThat(timesLogged("withdraws its proposal")).isEqualTo(1);
    }
}
