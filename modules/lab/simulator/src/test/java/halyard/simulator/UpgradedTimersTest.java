package halyard.simulator;

import static halyard.orders.MarketControl.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.events.EventKind;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.Outcome;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A freeze of 20 s begins at level 7, and the shard journals nothing more until its upgrade. */
final class UpgradedTimersTest extends MarketScenario {
    UpgradedTimersTest() {
        venue.replicas.forEach(each -> each.replica().writeAtLevel(FeatureLevel.JOURNALED_STEPS - 1));
    }

    @Override
    int shardCount() {
        return 1;
    }

    @ParameterizedTest
    @CsvSource({"30000, RESTED", "5000, REFUSED_FROZEN"})
    void theQuietTimeCounts(int quietMs, Outcome expected) {
        command(new MarketControl.Protect(1, 1, MINUTE_MICROS, 1, UNLIMITED, 20_000_000));
        session(1).send(quote("first", 1, 90));
        session(2).send(sell(2, "hit", 2, 90));

        venue.replicas.forEach(SimulatedReplica::kill);
        run(quietMs);
        venue.replicas.forEach(SimulatedReplica::startIfDown);
        run(3000);
        session(3).send(quote("again", 1, 90));

        List<Outcome> outcomes = new ArrayList<>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.ACTION) {
                outcomes.add(event.result.outcome);
            }
        });
        assertThat(outcomes).last().isEqualTo(expected);
    }

    private ReportLog session(int number) {
        return new ReportLog(venue, Site.NORTH, number, Cursors.NONE);
    }
}
