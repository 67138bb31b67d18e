package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Raising a level takes two builds, and so is left to the scenario {@code rolling-upgrade}. */
final class FeatureLevelTest extends Scenario {
    @Test
    void oneThatTheReplicasDoNotKnowIsRefusedBeforeItCanStopThem() {
        var answers = new ArrayList<String>();

        Operator.changeRules(venue, north, List.of(new LevelRaise(FeatureLevel.CURRENT + 1)), answers::add);
        runUntil("the answer", SECOND, () -> !answers.isEmpty());

        assertThat(answers.get(0)).contains("doesn't know feature level");
        trade(north, 1);
    }
}
