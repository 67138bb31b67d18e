package halyard.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.Site;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.AbstractHistogram;

/** The report file. Scripts rely on these names. */
final class ReportJson {
    static final String HISTOGRAM = "histogram";

    private ReportJson() {}

    static String of(LoadReport report) {
        return tree(report).toPrettyString() + "\n";
    }

    /** Adds the histograms, since percentiles can't be merged. It is for a program, so it has no layout. */
    static String ofPart(LoadReport report, Tally tally, Part part, String run) {
        ObjectNode json = tree(report).put("run", run);
        Site site = part.site();
        json.putArray("parts")
                .addObject()
                .put("site", site == null ? null : site.toString())
                .put("number", part.number())
                .put("count", part.count());
        ArrayNode gaps = json.putArray("longest_ack_gap_ms_by_shard");
        Arrays.stream(tally.longestAckGapsNs(report.elapsedNs())).forEach(ns -> gaps.add(Latency.micros(ns) / 1e3));
        report.problems().forEach(json.putArray("problems")::add);
        attach(json.at("/cancel_latency_ms"), tally.histogramOf(Timeline.CANCELS));
        attach(json.at("/reject_latency_ms"), tally.histogramOf(Timeline.REJECTS));
        attach(json.at("/send_lag_ms"), tally.histogramOf(Timeline.SEND_LAG));
        for (Site each : Site.values()) {
            attach(json.at("/latency_ms/" + each), tally.histogramOf(each.ordinal()));
            for (int i = 0; i < report.timeline().size(); i++) {
                attach(
                        json.at("/timeline/" + i + "/latency_ms/" + each),
                        tally.histogramOf(each.ordinal(), report.timeline().get(i)));
            }
        }
        return json + "\n";
    }

    private static void attach(JsonNode figures, AbstractHistogram micros) {
        if (micros.getTotalCount() > 0) {
            ByteBuffer packed = ByteBuffer.allocate(micros.getNeededByteBufferCapacity());
            int length = micros.encodeIntoCompressedByteBuffer(packed);
            ((ObjectNode) figures).put(HISTOGRAM, Arrays.copyOf(packed.array(), length));
        }
    }

    private static ObjectNode tree(LoadReport report) {
        ObjectNode json = new ObjectMapper().createObjectNode();
        LoadReport.Health health = report.health();
        json.put("ended", lowerCase(health.ending()))
                .put("seconds", Math.round(report.elapsedNs() / 1e6) / 1e3)
                .put("offered", report.offered())
                .put("acked", report.acked())
                .put("rejected", report.rejected())
                .put("abandoned", report.abandoned())
                .put("unresolved", report.unresolved())
                .put("invalid", report.invalid())
                .put("malformed", health.malformed())
                .put("retries", report.retries())
                .put("in_doubt", report.inDoubt())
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
                    .put("rejected", slice.rejected())
                    .put("longest_ack_gap_ms", slice.longestAckGapMs());
            putBySite(entry, slice.latency());
        }
        return json;
    }

    private static void putBySite(ObjectNode parent, Map<Site, Latency> latency) {
        ObjectNode sites = parent.putObject("latency_ms");
        latency.forEach((site, ofSite) -> put(sites, site.toString(), ofSite));
    }

    private static void put(ObjectNode parent, String name, Latency latency) {
        put(parent.putObject(name), latency);
    }

    static void put(ObjectNode figures, Latency latency) {
        figures.put("count", latency.count())
                .put("p50", latency.p50())
                .put("p99", latency.p99())
                .put("p999", latency.p999())
                .put("max", latency.max());
    }

    private static String lowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
