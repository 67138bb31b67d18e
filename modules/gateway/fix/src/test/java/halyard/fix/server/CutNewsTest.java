package halyard.fix.server;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.HistoryCut;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The cut kept 100 positions, the last 10 in doubt. */
class CutNewsTest {
    private final HistoryCut cut = new HistoryCut(1, 0, 100, 10, 7, new TreeMap<>(), false);

    @Test
    void itVoidsNoKeptReportThatWillNotComeAgain() {
        assertThat(CutNews.voidAfter(cut, 95)).isEqualTo(95);
        assertThat(CutNews.voidAfter(cut, 500)).isEqualTo(100);
    }

    @Test
    void itVoidsAllInDoubtThatIsUnconfirmed() {
        assertThat(CutNews.voidAfter(cut, 50)).isEqualTo(90);
    }
}
