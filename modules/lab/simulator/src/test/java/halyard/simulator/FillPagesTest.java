package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Site;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class FillPagesTest extends MarketScenario {
    private static final Pattern END = Pattern.compile("\"cursor\":\"([0-9.]+)\",\"more\":(true|false)");

    @Test
    void pagesPassAnActionThatTakesLongerToReadThanOneMayLast() {
        var trader = new ReportLog(venue, Site.NORTH, 1, Cursors.NONE);
        for (int i = 0; i < 100; i++) {
            trader.send(with(sell(1, "iceberg-" + i, 100, 90), terms -> terms.peak = 1));
        }
        trader.send(buy(2, "sweep", 10_000, 90));
        trader.send(sell(1, "rests", 1, 90), buy(3, "wanted", 1, 90));
        venue.replica(Site.WEST, 0).kill();
        venue.gateway(Site.WEST).loop().kill();
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            venue.replica(site, 0)
                    .loop()
                    .setWorkerLatency("excerpts", 600 * SimulatedVenue.MS, 600 * SimulatedVenue.MS);
        }
        venue.gateway(Site.WEST).startIfDown();
        venue.gateway(Site.WEST).serveText();
        run(1000);

        var pages = new StringBuilder();
        String cursor = "0.0.0";
        for (int i = 0; i < 20 && pages.indexOf("\"more\":false") < 0; i++) {
            var caller = new TextCaller(venue, Site.WEST);
            run(5);
            caller.get("/v1/fills?account=3&cursor=" + cursor);
            run(1500);
            Matcher end = END.matcher(caller.heard);
            cursor = end.find() ? end.group(1) : cursor;
            pages.append(caller.heard);
        }

        assertThat(pages).containsOnlyOnce("\"wanted\"").contains("\"more\":true", "\"more\":false");
    }
}
