package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NodeMetricsTest {
    private final NodeMetrics earlier = page(1000, 1000, 5);

    @Test
    void aHistogramsFiguresCoverOnlyWhatCameBetweenTwoPages() {
        NodeMetrics growth = page(1020, 1100, 205).since(earlier).where("stage", "sync");

        assertThat(growth.mean("wait")).isEqualTo(2);
        assertThat(growth.quantile("wait", 0.1)).isEqualTo(0.5);
        assertThat(growth.quantile("wait", 0.6)).isEqualTo(2);
    }

    @Test
    void anEmptyHistogramHasNoFigures() {
        NodeMetrics growth = page(1000, 1000, 5).since(earlier);

        assertThat(growth.mean("wait")).isNaN();
        assertThat(growth.quantile("wait", 0.99)).isNaN();
    }

    private static NodeMetrics page(int upToOne, int all, int sum) {
        return NodeMetrics.parse(Text.format("""
                # TYPE wait histogram
                wait_bucket{stage="sync",le="1.0"} %1$d
                wait_bucket{stage="sync",le="3.0"} %2$d
                wait_bucket{stage="sync",le="+Inf"} %2$d
                wait_count{stage="sync"} %2$d
                wait_sum{stage="sync"} %3$d
                time_left +Inf
                """, upToOne, all, sum));
    }
}
