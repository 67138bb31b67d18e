package halyard.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Adds up like objects from reports: counts are summed, histograms merged, and of two lengths of time the longer stays. */
final class ReportSum {
    private ReportSum() {}

    /** Leaves out text and lists of anything but numbers. */
    static ObjectNode of(List<JsonNode> objects) {
        ObjectNode sum = JsonNodeFactory.instance.objectNode();
        Map<String, List<JsonNode>> fields = new LinkedHashMap<>();
        for (JsonNode object : objects) {
            object.properties()
                    .forEach(field -> fields.computeIfAbsent(field.getKey(), name -> new ArrayList<>())
                            .add(field.getValue()));
        }
        fields.forEach((name, values) -> {
            JsonNode first = values.get(0);
            if (first.has("p50")) {
                ReportJson.put(sum.putObject(name), latencyOf(values));
            } else if (first.isObject()) {
                sum.set(name, of(values));
            } else if (first.isIntegralNumber()) {
                sum.put(name, values.stream().mapToLong(JsonNode::asLong).sum());
            } else if (first.isNumber()) {
                sum.put(name, longest(values));
            } else if (first.path(0).isNumber()) {
                ArrayNode each = sum.putArray(name);
                for (int i = 0; i < first.size(); i++) {
                    int index = i;
                    each.add(longest(
                            values.stream().map(list -> list.path(index)).toList()));
                }
            }
        });
        return sum;
    }

    static Latency latencyOf(List<JsonNode> figures) {
        Histogram sum = null;
        for (JsonNode each : figures) {
            if (each.path("count").asLong() > 0) {
                Histogram added = histogramOf(each);
                if (sum == null) {
                    sum = added;
                } else {
                    sum.add(added);
                }
            }
        }
        return sum == null ? new Latency(0, 0, 0, 0, 0) : Latency.of(sum);
    }

    private static Histogram histogramOf(JsonNode figures) {
        try {
            byte[] packed = figures.path(ReportJson.HISTOGRAM).binaryValue();
            if (packed == null) {
                throw new LoadException("a report lacks a histogram", null);
            }
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(packed), Latency.MAX_MICROS);
        } catch (IOException | DataFormatException | IllegalArgumentException | BufferUnderflowException e) {
            throw new LoadException("a report has a damaged histogram", e);
        }
    }

    private static double longest(List<JsonNode> values) {
        return values.stream().mapToDouble(JsonNode::asDouble).max().orElse(0);
    }
}
