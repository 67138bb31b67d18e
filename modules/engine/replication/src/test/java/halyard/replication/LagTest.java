package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagTest {
    @Test
    void workOnOneLongEntryIsExcusedButAStallAfterItIsNot() {
        var lag = new Lag(240);
        lag.begin(1, 0);
        for (long nowNs = 100; nowNs <= 1000; nowNs += 100) {
            lag.excuseAtMost(500, nowNs);
            lag.watch(0, 1, nowNs);
        }
        assertThat(lag.waitNs(1000)).isZero();

        lag.excuseAtMost(0, 1600);
        assertThat(lag.waitNs(1600)).isEqualTo(600);
    }
}
