package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.Era;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Reopening;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** North and South are lost with ten acks that West never had, and the shard goes on with an empty stand-in for North. */
final class RecoverFromWestTest extends Scenario {
    private Action resting = new Action();
    private Action inCall = new Action();
    private long lastSurvivor;

    @BeforeEach
    void loseBothAndRecover() {
        startACallThatEndsInTheOutage();
        resting = order();
        resting.side = Side.BUY;
        resting.price = 1;
        ack(west, resting);
        world.runFor(300 * MS);
        lastSurvivor = west.replica().position();
        cut(north, west);
        cut(south, west);
        trade(north, 10);
        venue.acceptLoss();
        south.kill();
        restartWith(north, FakeDisk::wipe);
        join(north, west);
        join(south, west);
        world.runFor(2 * SECOND);
        assertThat(Operator.recover(venue, north, Site.SOUTH)).isEmpty();
        assertThat(Operator.recover(venue, west, Site.SOUTH)).isEmpty();
    }

    @AfterEach
    void bringSouthBackAndOpen() {
        restartWith(south, FakeDisk::wipe);
        venue.awaitAllServing();
        open(1);
    }

    @Test
    void anOrderThatIsRetriedThroughoutIsTakenOnlyAfterTheOpening() {
        List<Action> sent = send(west, 5);

        assertNoAckFor(sent, 4 * SECOND);
        open(1);

        runUntil("their acks", 2 * SECOND, () -> sent.stream().allMatch(order -> venue.ackOf(order) != null));
    }

    @Test
    void aCancelAndAResubmissionAreAnsweredMeanwhile() {
        awaitPair();

        assertThat(Era.of(ack(west, cancelling(resting)).epoch())).isEqualTo(1);
        assertThat(ack(west, resting).position()).isEqualTo(lastSurvivor);
    }

    @Test
    void aCallWhoseTimeHasRunOutWaitsForTheOpening() {
        awaitPair();

        assertThat(ack(west, cancelling(inCall)).outcome()).isEqualTo(Outcome.CANCELLED);
    }

    @Test
    void ordersStayBarredThroughRestartsAndAnOpeningOfAnotherEra() {
        awaitPair();
        restartWith(south, FakeDisk::wipe);
        venue.awaitAllServing();
        restartWith(west, FakeDisk::wipe);
        venue.awaitAllServing();
        restart(north);
        venue.awaitAllServing();
        open(2);

        assertNoAckFor(send(west, 1), 3 * SECOND);
    }

    private void startACallThatEndsInTheOutage() {
        inCall = order();
        inCall.instrument += venue.venue.shardCount();
        var terms = new OrderTerms();
        terms.auctionOnly = true;
        inCall.setTerms(terms);
        var call =
                new MarketControl.StartCall(inCall.instrument, CallKind.OPENING, 1_500_000, TradingState.OPEN, false);
        var answers = new ArrayList<String>();
        Operator.changeRules(venue, north, List.of(call), answers::add);
        runUntil("the call", SECOND, () -> answers.contains(""));
        ack(west, inCall);
    }

    private static Action cancelling(Action order) {
        var cancel = new Action();
        cancel.kind = ActionKind.CANCEL;
        cancel.account = order.account;
        cancel.instrument = order.instrument;
        cancel.clientId.set(ClientId.of("cancel"));
        cancel.refId.set(order.clientId);
        return cancel;
    }

    private void awaitPair() {
        runUntil("the recovery", 3 * SECOND, () -> north.isServing() && west.isServing());
        world.runFor(SECOND);
    }

    private void open(int era) {
        var answers = new ArrayList<String>();
        for (SimulatedReplica replica : List.of(north, south, west)) {
            Operator.changeRules(venue, replica, List.of(new Reopening(era)), answers::add);
        }
        runUntil("the opening", SECOND, () -> answers.contains(""));
    }
}
