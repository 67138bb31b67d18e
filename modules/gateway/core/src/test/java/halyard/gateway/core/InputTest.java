package halyard.gateway.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputTest {
    private static final long MS = 1_000_000;
    private static final long BURST_NS = 5 * MS;

    private final AwakeClock clock = new AwakeClock(0, 120 * MS);
    private final Input input = new Input(clock, 0);
    private long nowNs;

    @Test
    void aBurstProvesNothingUntilItHasBeenReadToItsEndAndNoCloseHasFollowed() {
        input.onRead(0);
        for (int turn = 0; turn < 30; turn++) {
            nextTurn();
            input.onRead(BURST_NS);
            assertThat(input.provenNs()).isZero();
        }

        for (int turn = 0; turn < 10; turn++) {
            nextTurn();
        }

        assertThat(input.provenNs()).isEqualTo(BURST_NS);
    }

    private void nextTurn() {
        nowNs += 10 * MS;
        clock.onTurn(nowNs);
    }
}
