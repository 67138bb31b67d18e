package halyard.gateway.core.session;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.AwakeClock;
import org.junit.jupiter.api.Test;

class LivenessProofTest {
    private static final long MS = 1_000_000;
    private static final long BURST_NS = 5 * MS;

    private final AwakeClock clock = new AwakeClock(0, 120 * MS);
    private final LivenessProof livenessProof = new LivenessProof(clock, 0);
    private long nowNs;

    @Test
    void aBurstProvesNothingUntilItHasBeenReadToItsEndAndNoCloseHasFollowed() {
        livenessProof.onRead(0);
        for (int turn = 0; turn < 30; turn++) {
            nextTurn();
            livenessProof.onRead(BURST_NS);
            assertThat(livenessProof.provenNs()).isZero();
        }

        for (int turn = 0; turn < 10; turn++) {
            nextTurn();
        }

        assertThat(livenessProof.provenNs()).isEqualTo(BURST_NS);
    }

    private void nextTurn() {
        nowNs += 10 * MS;
        clock.onTurn(nowNs);
    }
}
