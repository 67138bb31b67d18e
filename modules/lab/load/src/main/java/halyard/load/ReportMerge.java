package halyard.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.Site;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The reports of one run's client machines, as one. */
public final class ReportMerge {
    private final Map<Part, JsonNode> reports = new LinkedHashMap<>();

    /** Refuses files that are not the reports of different parts of one run. */
    public ReportMerge(List<Path> files) throws IOException {
        for (Path file : files) {
            add(file, read(file));
        }
    }

    /** What went wrong on any machine, and the parts whose reports are missing. */
    public List<String> problems() {
        var problems = new ArrayList<String>();
        reports.forEach((part, report) ->
                report.path("problems").forEach(problem -> problems.add("part " + part + ": " + problem.asText())));
        for (Part first : reports.keySet().stream()
                .map(part -> new Part(part.site(), 1, part.count()))
                .distinct()
                .toList()) {
            for (int number = 1; number <= first.count(); number++) {
                var part = new Part(first.site(), number, first.count());
                if (!reports.containsKey(part)) {
                    problems.add("the report of part " + part + " is missing");
                }
            }
        }
        return problems;
    }

    public Summary summary() {
        return summaryOf(List.copyOf(reports.values()), ReportSum.of(List.copyOf(reports.values())));
    }

    /** Of the timeline's slices that start in a stretch of the run. They have no figures for cancels or send lag. */
    public Summary summary(long fromMs, long toMs) {
        List<JsonNode> slices = slices().stream()
                .filter(slice -> fromMs(slice) >= fromMs && fromMs(slice) < toMs)
                .toList();
        long endMs = slices.stream().mapToLong(ReportMerge::toMs).max().orElse(fromMs);
        return summaryOf(slices, ReportSum.of(slices).put("seconds", (endMs - fromMs) / 1e3));
    }

    /** The same fields as one machine's report has. */
    public String toJson() {
        ObjectNode json = ReportSum.of(List.copyOf(reports.values()));
        json.put(
                "ended",
                reports.values().stream()
                        .map(report -> report.path("ended").asText())
                        .filter(ending -> !ending.equals("finished"))
                        .findFirst()
                        .orElse("finished"));
        problems().forEach(json.putArray("problems")::add);
        // A machine that ran for longer may have wider slices, which are always a multiple of the others'.
        List<JsonNode> slices = slices();
        long widthMs =
                slices.stream().mapToLong(slice -> toMs(slice) - fromMs(slice)).reduce(1, Math::max);
        var byStart = new TreeMap<Long, List<JsonNode>>();
        slices.forEach(slice -> byStart.computeIfAbsent(fromMs(slice) / widthMs * widthMs, start -> new ArrayList<>())
                .add(slice));
        ArrayNode timeline = json.putArray("timeline");
        byStart.forEach((start, alike) ->
                timeline.add(ReportSum.of(alike).put("from_ms", start).put("to_ms", start + widthMs)));
        return json.toPrettyString() + "\n";
    }

    private static Summary summaryOf(List<JsonNode> sources, JsonNode sum) {
        var latencies = new LinkedHashMap<String, Latency>();
        for (Site site : Site.values()) {
            latencies.put(site.toString(), latencyAt(sources, "/latency_ms/" + site));
        }
        latencies.put("both near", latencyAt(sources, "/latency_ms/north", "/latency_ms/south"));
        latencies.put("cancels", latencyAt(sources, "/cancel_latency_ms"));
        latencies.put("send lag", latencyAt(sources, "/send_lag_ms"));
        return new Summary(
                sum.path("offered").asLong(),
                sum.path("acked").asLong(),
                sum.path("rejected").asLong(),
                sum.has("abandoned") ? sum.path("abandoned").asLong() : null,
                sum.has("unresolved") ? sum.path("unresolved").asLong() : null,
                sum.path("seconds").asDouble(),
                sum.path("longest_ack_gap_ms").asDouble(),
                latencies);
    }

    private static Latency latencyAt(List<JsonNode> sources, String... pointers) {
        var figures = new ArrayList<JsonNode>();
        for (String pointer : pointers) {
            sources.forEach(source -> figures.add(source.at(pointer)));
        }
        return ReportSum.latencyOf(figures);
    }

    private static JsonNode read(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            JsonNode report = new ObjectMapper().readTree(in);
            if (!report.has("run") || !report.at("/parts/0").isObject()) {
                throw new LoadException(file + " is not the report of a finished 'halyard load --start-at'", null);
            }
            return report;
        } catch (JsonProcessingException e) {
            throw new LoadException(file + " is not a report, or is cut short", null);
        }
    }

    private void add(Path file, JsonNode report) {
        JsonNode fields = report.at("/parts/0");
        var part = new Part(
                fields.hasNonNull("site") ? Site.named(fields.path("site").asText()) : null,
                fields.path("number").asInt(),
                fields.path("count").asInt());
        reports.forEach((earlier, other) -> {
            if (!other.path("run").equals(report.path("run"))) {
                throw new LoadException(
                        file + " is from another run: " + report.path("run") + ", not " + other.path("run"), null);
            }
            if (overlap(part, earlier)) {
                throw new LoadException(file + " is part " + part + ", which overlaps part " + earlier, null);
            }
        });
        reports.put(part, report);
    }

    private static boolean overlap(Part one, Part other) {
        return Objects.equals(one.site(), other.site())
                ? one.count() != other.count() || one.number() == other.number()
                : one.site() == null || other.site() == null;
    }

    private List<JsonNode> slices() {
        var slices = new ArrayList<JsonNode>();
        reports.values().forEach(report -> report.path("timeline").forEach(slices::add));
        return slices;
    }

    private static long fromMs(JsonNode slice) {
        return slice.path("from_ms").asLong();
    }

    private static long toMs(JsonNode slice) {
        return slice.path("to_ms").asLong();
    }
}
