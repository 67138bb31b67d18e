package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.orders.AccountRisk;
import halyard.orders.CallKind;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auction happens once, and when it should. */
final class AuctionTimingTest extends MarketScenario {
    private static final MarketControl CALL =
            new MarketControl.StartCall(1, CallKind.REOPENING, 10 * MINUTE_MICROS, TradingState.OPEN, false);

    private static final long FINGERPRINT = -3;

    private int runs;

    @Test
    void aFinishedReopeningCallIsNotRunAgain() {
        command(runOf(CALL), new MarketControl.Uncross(1));

        command(runOf(CALL));

        assertThat(cross()).containsExactly("RESTED 0", "TRADED 1");
    }

    @Test
    void theSameCallIsANewOneAfterItsCommandHasSucceeded() {
        assertStartsAnotherCallAfter(new MarketControl.FinishCommand(FINGERPRINT));
    }

    @Test
    void theSameCallIsANewOneAfterAHalt() {
        assertStartsAnotherCallAfter(
                new Setting.Trading(1, TradingState.HALTED), new Setting.Trading(1, TradingState.OPEN));
    }

    @Test
    void theSameCallIsANewOneOnTheNextDay() {
        assertStartsAnotherCallAfter(new Setting.DayEnd(1, false, 0));
    }

    @Test
    void settingSlowClocksRightEndsNoCall() {
        stepClocks(-60 * MINUTE_MICROS);
        venue.await("North's return", 60 * SimulatedVenue.SECOND, venue::isEachShardAtHome);
        command(CALL);

        stepClocks(60 * MINUTE_MICROS);

        assertThat(cross()).containsExactly("RESTED 0", "RESTED 0");
    }

    @Test
    void aQuietShardSaysThatAFreezeHasEndedAndNoTakeoverBringsItBack() {
        command(new MarketControl.Protect(1, 1, 1_000_000, 5, 5, 1_500_000));
        var maker = new ReportLog(venue, Site.WEST, 1, Cursors.NONE);
        maker.send(quote("quote", 1, 90), sell(2, "taker", 6, 90));
        assertThat(isFrozen(maker)).isTrue();

        run(1400);
        assertThat(isFrozen(maker)).isFalse();
        venue.replica(Site.NORTH, 0).kill();
        run(500);
        assertThat(isFrozen(maker)).isFalse();
    }

    private boolean isFrozen(ReportLog session) {
        var answers = new ArrayList<AccountRisk>();
        session.core.risk(1, 1, new Reply<>() {
            @Override
            public void onAnswer(AccountRisk risk) {
                answers.add(risk);
            }

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure);
            }
        });
        session.wake();
        venue.await("the answer", SimulatedVenue.SECOND, () -> !answers.isEmpty());
        return answers.get(0).isFrozen();
    }

    private void assertStartsAnotherCallAfter(Control... controls) {
        command(runOf(CALL), new MarketControl.Uncross(1));
        command(controls);

        command(runOf(CALL));

        assertThat(cross()).containsExactly("RESTED 0", "RESTED 0");
    }

    private CommandStep runOf(MarketControl control) {
        return new CommandStep(++runs, 0, FINGERPRINT, control);
    }

    private void stepClocks(long micros) {
        venue.replicas.forEach(replica -> replica.loop().jumpWallClock(micros));
        run(5000);
    }

    private List<String> cross() {
        return new ReportLog(venue, Site.NORTH, 1, Cursors.NONE).send(buy(1, "b", 1, 90), sell(2, "s", 1, 90));
    }
}
