package halyard.load;

import org.HdrHistogram.AbstractHistogram;

/** Percentiles in milliseconds, all 0 if {@code count} is. */
public record Latency(long count, double p50, double p99, double p999, double max) {
    /** Longer times count as this many microseconds, which is over half an hour. */
    static final long MAX_MICROS = Integer.MAX_VALUE;

    static Latency of(AbstractHistogram micros) {
        return new Latency(
                micros.getTotalCount(),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                micros.getValueAtPercentile(99.9) / 1e3,
                micros.getMaxValue() / 1e3);
    }

    static long micros(long ns) {
        return Math.max(0, Math.min(ns / 1000, MAX_MICROS));
    }
}
