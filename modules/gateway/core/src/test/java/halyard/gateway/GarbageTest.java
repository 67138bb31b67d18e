package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import org.junit.jupiter.api.Test;

class GarbageTest {
    @Test
    void actionsAndTheFeedMakeNoGarbage() {
        assertNoGarbage(GatewaySettings.DEFAULT.credit());
    }

    @Test
    void norDoActionsThatWaitForCredit() {
        assertNoGarbage(GatewayBenchmark.BATCH / 2);
    }

    private static void assertNoGarbage(int credit) {
        var benchmark = new GatewayBenchmark(50, 1, 1, credit);
        benchmark.run(2000);
        GatewayBenchmark.Cost cost = benchmark.run(1000);

        // An ack and two updates for each action, and nothing else.
        assertThat(cost.framesToClients()).isEqualTo(3L * 1000 * GatewayBenchmark.BATCH);
        assertThat(cost.bytesPerAction()).isLessThan(1);
    }
}
