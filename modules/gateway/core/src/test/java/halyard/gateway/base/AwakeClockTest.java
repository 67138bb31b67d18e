package halyard.gateway.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AwakeClockTest {
    private static final long MS = 1_000_000;

    /** What waited out a pause is read before the turn that counts it, so the clock still shows the pause's start. */
    @Test
    void aPauseIsNotLaterThanWhatWasReadAtItsEnd() {
        var clock = new AwakeClock(0, 120 * MS);
        long beforeNs = clock.nowNs();
        clock.onTurn(10 * MS);

        long onWakingNs = clock.nowNs();
        clock.onTurn(1010 * MS);

        assertThat(clock.longPauseSince(beforeNs)).isEqualTo(1000 * MS);
        assertThat(clock.longPauseSince(onWakingNs)).isZero();
    }
}
