package halyard.runtime;

import static halyard.runtime.Zone.ANYWHERE;
import static halyard.runtime.Zone.FIRST_TWO_THIRDS;
import static halyard.runtime.Zone.LAST_THIRD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoopPlaceTest {
    private static final long MS = 1_000_000;

    private final List<Zone> moves = new ArrayList<>();
    private long nowNs = 5000 * MS;
    private long cpuNs;
    private final LoopPlace place = new LoopPlace(() -> cpuNs, moves::add);

    @Test
    void anIdleLoopStepsAsideAndComesBackWhenItIsBusy() {
        place.setMayStepAside(true);
        run(900, 5);
        assertThat(moves).isEmpty();

        run(200, 5);
        assertThat(moves).containsExactly(LAST_THIRD);

        run(100, 60);
        assertThat(moves).containsExactly(LAST_THIRD, ANYWHERE);
    }

    @Test
    void aLoopThatAcksWaitForNeverStepsAside() {
        run(3000, 1);

        assertThat(moves).isEmpty();
    }

    @Test
    void aFirstSessionBringsALoopBackInOneTurn() {
        place.setMayStepAside(true);
        run(2000, 1);
        place.setMayStepAside(false);
        run(1, 1);

        assertThat(moves).containsExactly(LAST_THIRD, ANYWHERE);
    }

    @Test
    void aCrowdKeepsItsLoopOffTheLastThirdUntilItLeaves() {
        place.setServesCrowd(true);
        run(10, 90);
        place.setServesCrowd(false);
        run(10, 90);

        assertThat(moves).containsExactly(FIRST_TWO_THIRDS, ANYWHERE);
    }

    private void run(int ms, int busyPercent) {
        for (int turn = 0; turn < ms; turn++) {
            nowNs += MS;
            cpuNs += MS * busyPercent / 100;
            place.review(nowNs);
        }
    }
}
