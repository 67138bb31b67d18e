package halyard.admin;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.monitor.ReplicaState;
import halyard.monitor.ReplicaState.Standing;
import halyard.orders.Site;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SiteReplacementTest {
    @ParameterizedTest
    @EnumSource(names = {"STUCK", "SEEKING", "RECOVERING"})
    void aReplicaThatCountsAsACopyButDoesNotServeRulesItOut(Standing phase) {
        assertThat(objectionToReplacingNorth(phase)).get().asString().contains("west is " + phase);
    }

    @ParameterizedTest
    @EnumSource(names = {"PRIMARY", "BACKUP"})
    void oneThatServesDoesNot(Standing phase) {
        assertThat(objectionToReplacingNorth(phase)).isEmpty();
    }

    private static Optional<String> objectionToReplacingNorth(Standing phaseOfWest) {
        var west = new ReplicaState(Site.WEST, phaseOfWest, 3, 1, 0, 0, 0, 0, 0, 0, 0, false, null, null, "");
        return SiteReplacement.objectionOf(new ReplicaLink.Seat(west, true), Set.of(Site.NORTH));
    }
}
