package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller against a plain model: one queue, and gateways that hear of each rate a step late. */
class FairRateTest {
    private static final int CAPACITY = 500_000;
    private static final double STEP_SECONDS = FairRate.STEP_NS / 1e9;

    private final FairRate fair = new FairRate();
    private long nowNs;
    private long transitNs;
    private int backlog;
    private int heardRate = FairRate.UNLIMITED;
    private int sheddingSteps;

    @Test
    void neitherABurstNorAStallIsOverload() {
        run(10, CAPACITY, 200_000);
        run(2, CAPACITY, 5_000_000);
        run(200, CAPACITY, 200_000);
        run(80, 0, 0);
        for (transitNs = 80_000_000; transitNs > 0; transitNs -= 10_000_000) {
            run(2, CAPACITY, 1_200_000);
        }
        run(300, CAPACITY, 200_000);

        assertThat(sheddingSteps).isZero();
    }

    @Test
    void overloadSettlesOnTheRateThatFillsTheShard() {
        int[] demands = {1_000_000, 400_000, 60_000, 40_000};

        run(30, CAPACITY, demands);
        assertThat(fair.isShedding()).isTrue();
        run(500, CAPACITY, demands);

        assertThat(fair.perSecond()).isCloseTo(200_000, withinPercentage(10));
        assertThat(waitNs()).isLessThan(4_000_000);
    }

    @Test
    void aSlightOverloadIsShedTooAndSheddingEndsWithIt() {
        run(1200, CAPACITY, CAPACITY * 102 / 100);
        assertThat(fair.isShedding()).isTrue();

        run(500, CAPACITY, 100_000);

        assertThat(fair.perSecond()).isEqualTo(FairRate.UNLIMITED);
    }

    private void run(int ms, int capacity, int... demands) {
        for (long endNs = nowNs + ms * 1_000_000L; nowNs < endNs; ) {
            nowNs += FairRate.STEP_NS;
            int limit = heardRate == FairRate.UNLIMITED ? Integer.MAX_VALUE : heardRate;
            int arriving = (int) (STEP_SECONDS
                    * Arrays.stream(demands).map(each -> Math.min(each, limit)).sum());
            int served = Math.min(backlog + arriving, (int) (capacity * STEP_SECONDS));
            IntStream.range(0, arriving).forEach(unused -> fair.onArrived(transitNs));
            IntStream.range(0, served).forEach(unused -> fair.onServed());
            backlog += arriving - served;
            heardRate = fair.perSecond();
            if (backlog == 0 && !fair.isShedding()) {
                fair.onIdle(nowNs);
            } else {
                fair.step(nowNs, waitNs(), demands.length);
            }
            sheddingSteps += fair.isShedding() ? 1 : 0;
        }
    }

    private long waitNs() {
        return backlog * 1_000_000_000L / CAPACITY;
    }
}
