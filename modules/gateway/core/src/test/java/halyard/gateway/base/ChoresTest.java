package halyard.gateway.base;

import static halyard.gateway.base.Chores.TICK_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ChoresTest {
    private static final long REST_NS = 30 * TICK_NS;

    private final StringBuilder done = new StringBuilder();
    private long waitOfBNs = Long.MAX_VALUE;
    private final Chores chores = new Chores(List.of(() -> run("a", REST_NS), () -> run("b", waitOfBNs)));

    @Test
    void anIdleCoreSleepsForAsLongAsItsChoresAllow() {
        assertThat(chores.work(0, TICK_NS)).isEqualTo(REST_NS);
        assertThat(done).hasToString("ab");
    }

    @Test
    void aTurnBetweenTicksDoesNoneButIsFollowedByOne() {
        chores.work(0, TICK_NS);

        assertThat(chores.work(TICK_NS / 2, TICK_NS)).isEqualTo(TICK_NS);
        assertThat(done).hasToString("ab");
        assertThat(chores.work(TICK_NS, TICK_NS)).isEqualTo(TICK_NS + REST_NS);
        assertThat(done).hasToString("abab");
    }

    @Test
    void aChoreThatCannotWaitRunsAlone() {
        waitOfBNs = 0;
        chores.work(0, TICK_NS);

        assertThat(chores.work(1, TICK_NS)).isEqualTo(1);
        assertThat(done).hasToString("abb");
    }

    @Test
    void allRunOnceHurried() {
        chores.work(0, TICK_NS);
        chores.hurry();
        chores.work(1, TICK_NS);

        assertThat(done).hasToString("abab");
    }

    private long run(String name, long waitNs) {
        done.append(name);
        return waitNs;
    }
}
