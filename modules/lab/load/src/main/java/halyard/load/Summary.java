package halyard.load;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The figures that a person reads at the end of a run.
 *
 * @param unresolved null, like {@code abandoned}, where it isn't known
 */
public record Summary(
        long offered,
        long acked,
        long rejected,
        @Nullable Long abandoned,
        @Nullable Long unresolved,
        double seconds,
        double longestAckGapMs,
        Map<String, Latency> latencies) {

    public static Summary of(LoadReport report) {
        var latencies = new LinkedHashMap<String, Latency>();
        report.latency().forEach((site, latency) -> latencies.put(site.toString(), latency));
        latencies.put("cancels", report.cancelLatency());
        latencies.put("send lag", report.sendLag());
        return new Summary(
                report.offered(),
                report.acked(),
                report.rejected(),
                report.abandoned(),
                report.unresolved(),
                report.elapsedNs() / 1e9,
                report.longestAckGapMs(),
                latencies);
    }

    public List<String> lines() {
        var lines = new ArrayList<String>();
        lines.add(String.format(
                Locale.ROOT,
                "offered %,d  acked %,d  rejected %,d%s  in %.1f s; longest ack gap %.1f ms",
                offered,
                acked,
                rejected,
                unresolved == null
                        ? ""
                        : String.format(Locale.ROOT, "  abandoned %,d  unresolved %,d", abandoned, unresolved),
                seconds,
                longestAckGapMs));
        lines.add(String.format(Locale.ROOT, "%-10s %12s %9s %9s %9s %9s", "ms", "rows", "p50", "p99", "p99.9", "max"));
        latencies.forEach((name, latency) -> {
            if (latency.count() > 0) {
                lines.add(String.format(
                        Locale.ROOT,
                        "%-10s %,12d %9.2f %9.2f %9.2f %9.2f",
                        name,
                        latency.count(),
                        latency.p50(),
                        latency.p99(),
                        latency.p999(),
                        latency.max()));
            }
        });
        return lines;
    }
}
