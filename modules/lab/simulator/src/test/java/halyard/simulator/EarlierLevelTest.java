package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.orders.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard was left at level 6. Trading on there, it would ignore the trips of shards at later levels. */
final class EarlierLevelTest extends Scenario {
    EarlierLevelTest() {
        venue.replicas.forEach(each -> each.replica().writeAtLevel(FeatureLevel.MARKETS));
    }

    @Test
    void itsFirstOrderAfterAnUpgradeIsPastThatLevelWithNoCommandAndASiteAway() {
        venue.replicas.forEach(Scenario::restartProcess);
        west.losePower();
        runUntil("a primary", 5 * SECOND, () -> venue.primaryOf(0).isPresent());

        trade(north, 1);
        healAndSettle();

        List<Boolean> areOld = new ArrayList<>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.ACTION) {
                areOld.add(event.predatesLevel7);
            }
        });
        assertThat(areOld).endsWith(true, false);
    }
}
