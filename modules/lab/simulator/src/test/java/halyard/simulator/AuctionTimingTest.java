package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.KnownBug;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An auction happens once, and when it should. */
final class AuctionTimingTest extends MarketScenario {
    private static final MarketControl CALL =
            new MarketControl.StartCall(1, CallKind.REOPENING, 10 * MINUTE_MICROS, TradingState.OPEN, false);

    @Test
    @KnownBug("rerun-close-shuts-next-day")
    void aFinishedReopeningCallIsNotRunAgain() {
        command(CALL, new MarketControl.Uncross(1));

        command(CALL);

        assertThat(cross()).containsExactly("RESTED 0", "TRADED 1");
    }

    @Test
    void settingSlowClocksRightEndsNoCall() {
        stepClocks(-60 * MINUTE_MICROS);
        venue.await("North's return", 60 * SimulatedVenue.SECOND, venue::isEachShardAtHome);
        command(CALL);

        stepClocks(60 * MINUTE_MICROS);

        assertThat(cross()).containsExactly("RESTED 0", "RESTED 0");
    }

    private void stepClocks(long micros) {
        venue.replicas.forEach(replica -> replica.loop().jumpWallClock(micros));
        run(5000);
    }

    private List<String> cross() {
        return new ReportLog(venue, Site.NORTH, 1, Cursors.NONE).send(buy(1, "b", 1, 90), sell(2, "s", 1, 90));
    }
}
