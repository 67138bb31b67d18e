package halyard.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnGapsTest {
    @Test
    void aFewSessionsWaitForNoRest() {
        assertThat(TurnGaps.ofWorkerNs(0, 0)).isZero();
        assertThat(TurnGaps.ofWorkerNs(TurnGaps.SESSIONS_WITHOUT_GAP, 1)).isZero();
    }

    @Test
    void moreWorkersForTheSameCrowdRestLess() {
        assertThat(TurnGaps.ofWorkerNs(1000, 16)).isPositive().isLessThan(TurnGaps.ofWorkerNs(1000, 4));
    }

    @Test
    void noCrowdMakesTheGapLongerThanItsLimit() {
        assertThat(TurnGaps.ofWorkerNs(25_000, 1)).isEqualTo(TurnGaps.MAX_NS);
    }
}
