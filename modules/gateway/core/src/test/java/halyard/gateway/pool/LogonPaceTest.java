package halyard.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class LogonPaceTest {
    private static final long MS = 1_000_000;

    private final LogonPace pace = new LogonPace();
    private long nowNs;
    private int passed;

    @Test
    void aWholeSitesSessionsOfOneFirmPassAtOnce() {
        for (int session = 1; session <= 10_000; session++) {
            logOn(1, session);
        }

        assertThat(passed).isEqualTo(10_000);
    }

    @Test
    void aSessionThatLoopsIsHeldToItsRateAndItsFirmsOthersAreNot() {
        loopForTenSeconds(turn -> 7);

        assertThat(passed).isEqualTo(LogonPace.SESSION_BURST + 10 * LogonPace.SESSION_PER_SECOND);
        assertPassesAtOnce(1, 8);
    }

    @Test
    void aFirmThatLoopsOverItsSessionsIsHeldToItsRateAndOthersAreNot() {
        loopForTenSeconds(turn -> turn % 60_000);

        assertThat(passed).isEqualTo(LogonPace.FIRM_BURST + 10 * LogonPace.FIRM_PER_SECOND);
        assertPassesAtOnce(2, 7);
    }

    @Test
    void noLogonWaitsLong() {
        loopForTenSeconds(turn -> 7);

        assertThat(pace.work(nowNs)).isLessThan(Long.MAX_VALUE);
        assertThat(pace.work(nowNs + LogonPace.MAX_WAIT_NS)).isEqualTo(Long.MAX_VALUE);
    }

    private void loopForTenSeconds(IntUnaryOperator sessions) {
        for (int turn = 0; turn < 100_000; turn++) {
            logOn(1, sessions.applyAsInt(turn));
            nowNs += MS / 10;
        }
        pace.work(nowNs);
    }

    private void assertPassesAtOnce(int firm, int session) {
        passed = 0;
        logOn(firm, session);
        assertThat(passed).isOne();
    }

    private void logOn(int firm, int session) {
        if (pace.admits(firm, session, nowNs)) {
            pace.add(firm, session, nowNs, () -> passed++);
        }
        pace.work(nowNs);
    }
}
