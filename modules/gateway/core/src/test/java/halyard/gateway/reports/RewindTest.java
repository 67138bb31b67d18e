package halyard.gateway.reports;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Definitions;
import halyard.orders.HistoryCut;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Era 2 kept 100 positions of era 0, the last 10 in doubt. Era 3 kept 200. */
class RewindTest {
    private final Definitions journal = new Definitions();

    RewindTest() {
        journal.add(new HistoryCut(2, 0, 100, 10, 7, new TreeMap<>(), false));
        journal.add(new HistoryCut(3, 2, 200, 0, 8, new TreeMap<>(), false));
    }

    @Test
    void aCursorGoesBackToBeforeTheDoubtOfTheCutThatEndedItsEra() {
        assertThat(rewind(150, 0, 151)).contains(new Rewind(90, 7, new Cursor(0, 90, 0, 3, 90)));
        assertThat(rewind(200, 2, 201)).contains(new Rewind(200, 8, new Cursor(0, 200, 0, 3, 200)));
    }

    @Test
    void oneThatSawOnlyARepeatPastTheCutKeepsItsPlace() {
        assertThat(rewind(50, 0, 95)).contains(new Rewind(90, 7, new Cursor(0, 50, 5, 3, 90)));
    }

    @Test
    void oneOfAnEraThatIsLostWholeStartsAgain() {
        assertThat(rewind(50, 1, 50)).contains(new Rewind(0, 0, new Cursor(0, 0, 0, 3, 0)));
    }

    @Test
    void oneThatSawNothingVoidStays() {
        assertThat(rewind(89, 0, 90)).isEmpty();
        assertThat(rewind(500, 3, 500)).isEmpty();
    }

    private Optional<Rewind> rewind(long position, int era, long seen) {
        return Rewind.of(new Cursor(0, position, 5, era, seen), journal.cuts());
    }
}
