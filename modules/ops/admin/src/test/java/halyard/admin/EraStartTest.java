package halyard.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.admin.EraStart.Sight;
import halyard.orders.HistoryCut;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EraStartTest {
    private static final long SECOND = 1_000_000_000;

    @Test
    void missedAnswersAndAnOlderCutAreWaitedOut() {
        var sights = List.of(
                        new Sight(false, List.of(), 0),
                        new Sight(true, List.of(), 20 * SECOND),
                        new Sight(false, List.of(), 40 * SECOND),
                        new Sight(true, List.of(cutOf(1)), 60 * SECOND),
                        new Sight(true, List.of(cutOf(1), cutOf(2)), 80 * SECOND))
                .iterator();

        assertThat(EraStart.awaitCut(2, sights::next)).isEqualTo(cutOf(2));
    }

    @Test
    void aReplicaThatStaysAwayEndsTheWaitAndTheEraIsNotDenied() {
        var sights = List.of(new Sight(true, List.of(), 0), new Sight(false, List.of(), 31 * SECOND))
                .iterator();

        assertThatThrownBy(() -> EraStart.awaitCut(2, sights::next))
                .hasMessage("era 2 has begun, but one of its two replicas no longer answers");
    }

    private static HistoryCut cutOf(int era) {
        return new HistoryCut(era, era - 1, 100, 0, 0, new TreeMap<>(), true);
    }
}
