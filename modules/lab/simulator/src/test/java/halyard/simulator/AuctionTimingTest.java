package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.CallKind;
import halyard.orders.CommandStep;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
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
