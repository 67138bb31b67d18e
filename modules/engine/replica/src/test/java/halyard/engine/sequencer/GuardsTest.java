package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import org.junit.jupiter.api.Test;

class GuardsTest {
    private static final long MS = 1_000_000;
    private static final int SESSION = 7;

    private final Guards guards = new Guards(new Members());

    @Test
    void aSessionThatLeftDuringThePrimarysPauseHasItsWholePeriodAfterIt() {
        guards.note(new Setting.Guard(SESSION, 700), 1);
        assertNoneAbsent(0, 500);

        guards.look(900 * MS);
        guards.wasPresentUntil(SESSION, 510 * MS);

        assertNoneAbsent(925, 900 + 700 + 125);
        assertThat(guards.look((900 + 700 + 150) * MS)).containsExactly(SESSION);
    }

    private void assertNoneAbsent(long fromMs, long toMs) {
        for (long ms = fromMs; ms <= toMs; ms += 25) {
            assertThat(guards.look(ms * MS)).as("at %d ms", ms).isEmpty();
        }
    }
}
