package halyard.floor;

import halyard.orders.Site;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * What a run measured, the warm-up left out.
 *
 * @param latencyMs from each record's scheduled send time to its ack, by the client's site
 */
public record FloorReport(long offered, long acked, Map<Site, Latency> latencyMs) {
    /** Percentiles in milliseconds. */
    public record Latency(double p50, double p99, double p999, double max) {
        static Latency of(Histogram micros) {
            return new Latency(
                    micros.getValueAtPercentile(50) / 1e3,
                    micros.getValueAtPercentile(99) / 1e3,
                    micros.getValueAtPercentile(99.9) / 1e3,
                    micros.getMaxValue() / 1e3);
        }
    }
}
