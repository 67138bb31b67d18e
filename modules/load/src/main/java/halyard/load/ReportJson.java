package halyard.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.Site;
import java.util.Locale;
import java.util.Map;

/** The report file. Scripts rely on these names. */
final class ReportJson {
    private ReportJson() {}

    static String of(LoadReport report) {
        ObjectNode json = new ObjectMapper().createObjectNode();
        LoadReport.Health health = report.health();
        json.put("ended", lowerCase(health.ending()))
                .put("seconds", Math.round(report.elapsedNs() / 1e6) / 1e3)
                .put("offered", report.offered())
                .put("acked", report.acked())
                .put("rejected", report.rejected())
                .put("unresolved", report.unresolved())
                .put("invalid", report.invalid())
                .put("malformed", health.malformed())
                .put("retries", report.retries())
                .put("in_doubt", report.inDoubt())
                .put("held_back", health.heldBack())
                .put("disconnects", health.disconnects())
                .put("faulty_streams", health.faultyStreams())
                .put("longest_ack_gap_ms", report.longestAckGapMs());
        ObjectNode causes = json.putObject("rejected_by_cause");
        report.rejectedByCause().forEach((cause, count) -> causes.put(lowerCase(cause), count));
        putBySite(json, report.latency());
        put(json, "cancel_latency_ms", report.cancelLatency());
        put(json, "reject_latency_ms", report.rejectLatency());
        put(json, "send_lag_ms", report.sendLag());
        ArrayNode timeline = json.putArray("timeline");
        for (Window slice : report.timeline()) {
            ObjectNode entry = timeline.addObject()
                    .put("from_ms", slice.fromNs() / 1_000_000)
                    .put("to_ms", slice.toNs() / 1_000_000)
                    .put("offered", slice.offered())
                    .put("acked", slice.acked())
                    .put("rejected", slice.rejected());
            putBySite(entry, slice.latency());
        }
        return json.toPrettyString() + "\n";
    }

    private static void putBySite(ObjectNode parent, Map<Site, Latency> latency) {
        ObjectNode sites = parent.putObject("latency_ms");
        latency.forEach((site, ofSite) -> put(sites, site.toString(), ofSite));
    }

    private static void put(ObjectNode parent, String name, Latency latency) {
        parent.putObject(name)
                .put("count", latency.count())
                .put("p50", latency.p50())
                .put("p99", latency.p99())
                .put("p999", latency.p999())
                .put("max", latency.max());
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
