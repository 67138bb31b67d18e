package halyard.relay;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long MS = 1_000_000;

    @Test
    void heartbeatsOnManyConnectionsLetTheLaneSleep() {
        Pacer pacer = new Pacer(32);
        for (int connection = 0; connection < 100; connection++) {
            readForOneSecond(pacer, 10 * MS);
        }
        assertThat(pacer.nextTurnNs(1000 * MS, 1001 * MS)).isBetween(1001 * MS - MS / 10, 1001 * MS - 1);
    }

    @Test
    void aLivelyConnectionMakesItPollUntilSoonAfterItGoesQuiet() {
        Pacer pacer = new Pacer(32);
        readForOneSecond(pacer, 2 * MS);
        assertThat(pacer.nextTurnNs(1000 * MS, Lane.NEVER)).isEqualTo(1000 * MS);
        assertThat(pacer.nextTurnNs(1200 * MS, Lane.NEVER)).isGreaterThan(Lane.NEVER / 2);
    }

    @Test
    void aSmallMachineKeepsItsCores() {
        Pacer pacer = new Pacer(2);
        readForOneSecond(pacer, 2 * MS);
        assertThat(pacer.nextTurnNs(1000 * MS, 1001 * MS)).isGreaterThan(1000 * MS);
    }

    private static void readForOneSecond(Pacer pacer, long gapNs) {
        Pacer.Meter meter = pacer.new Meter();
        for (long nowNs = 0; nowNs < 1000 * MS; nowNs += gapNs) {
            meter.onRead(nowNs);
        }
    }
}
