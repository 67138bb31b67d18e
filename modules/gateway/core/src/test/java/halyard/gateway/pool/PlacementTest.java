package halyard.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private static final String LISTENER = "listener";

    private Placement<String> placement = new Placement<>(0);
    private long answersOfA;

    @BeforeEach
    void addWorkers() {
        placement.add("a", () -> answersOfA);
        placement.add("b", () -> 0);
        placement.add("c", () -> 0);
    }

    @Test
    void keysThatComeTogetherAreSpreadEvenly() {
        assertThat(place(1, 6)).containsExactly("a", "b", "c", "a", "b", "c");
    }

    @Test
    void fewKeysFillTheWorkersInTurnAndACrowdIsSpread() {
        placement = new Placement<>(2);
        addWorkers();

        assertThat(place(1, 10)).containsExactly("a", "a", "b", "b", "c", "c", "a", "b", "c", "a");
    }

    @Test
    void keysThatComeToABusyPoolAreSpreadOverTheLeastBusyWorkers() {
        placement = new Placement<>(2);
        addWorkers();
        place(1, 1);
        answersOfA = Placement.BUSY_ANSWERS;
        placement.sample(0);

        assertThat(place(2, 5)).containsExactly("b", "c", "b", "c");
    }

    @Test
    void theSpareWorkerGetsOnlyACrowdThatComesToABusyPool() {
        placement = new Placement<>(2);
        addWorkers();
        placement.add("spare", () -> 0);
        assertThat(place(1, 9)).doesNotContain("spare");
        assertThat(placement.claimForGood(1, LISTENER)).isEqualTo("c");
        answersOfA = Placement.BUSY_ANSWERS;
        placement.sample(0);

        assertThat(place(10, 13)).containsExactly("spare", "spare", "spare", "b");
    }

    @Test
    void fewKeysThatComeToABusyPoolLeaveTheSpareWorkerIdle() {
        placement = new Placement<>(10);
        addWorkers();
        placement.add("spare", () -> 0);
        place(1, 1);
        answersOfA = Placement.BUSY_ANSWERS;
        placement.sample(0);

        assertThat(place(2, 5)).containsExactly("b", "c", "b", "c");
    }

    @Test
    void textFirmsAvoidTheWorkerThatFillsFirstAndNeverMove() {
        placement = new Placement<>(10);
        addWorkers();
        place(1, 2);

        assertThat(LongStream.of(1, 2, 3, 4).mapToObj(firm -> placement.claimForGood(firm, LISTENER)))
                .containsExactly("c", "b", "c", "b");
        placement.sample(2 * Placement.LINGER_NS);
        assertThat(placement.claimForGood(2, LISTENER)).isEqualTo("b");
    }

    @Test
    void aBusyWorkerGetsNoKeyUntilTheOthersMayHaveCaughtUp() {
        place(1, 3);
        answersOfA = 30_000;
        placement.sample(0);

        assertThat(place(4, 10)).containsExactly("b", "c", "b", "c", "b", "c", "a");
    }

    @Test
    void aKeyKeepsItsWorkerWhileItIsHeldAndForAWhileAfter() {
        placement.claim(1, "a", 0);
        placement.claim(1, "a", 0);
        placement.release(1, 0);
        long nowNs = 2 * Placement.LINGER_NS;
        assertThat(workerOfFirstKeyOnceABusyAt(nowNs)).isEqualTo("a");

        placement.release(1, nowNs);
        nowNs += Placement.LINGER_NS;
        assertThat(workerOfFirstKeyOnceABusyAt(nowNs)).isEqualTo("a");

        // That connection never arrived.
        assertThat(workerOfFirstKeyOnceABusyAt(nowNs + Placement.LINGER_NS + 1)).isEqualTo("b");
    }

    private String workerOfFirstKeyOnceABusyAt(long nowNs) {
        answersOfA += 1000;
        placement.sample(nowNs);
        return placement.claim(1, LISTENER, nowNs);
    }

    private List<String> place(long firstKey, long lastKey) {
        return LongStream.rangeClosed(firstKey, lastKey)
                .mapToObj(key -> placement.claim(key, LISTENER, 0))
                .toList();
    }
}
