package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.venue.Service;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The numbers on a node's metrics page, or how they grew, or those of several nodes added up. */
record NodeMetrics(Map<Series, Double> values) {
    static final NodeMetrics NONE = new NodeMetrics(Map.of());

    private static final Pattern LINE = Pattern.compile("(\\w+)(\\{.*})? (-?\\d\\S*)");
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");
    private static final int TIMEOUT_MS = 10_000;

    record Series(String name, Map<String, String> labels) {}

    /** The page's text, to be parsed once nothing is being timed. */
    static String fetch(LocalCluster cluster, Node node) {
        String monitor = node.locate(Service.MONITOR);
        if (monitor == null) {
            throw new ClusterException(node.name() + " has no 'monitor' address");
        }
        try {
            String key = Files.readString(cluster.folder().paths().secrets().operatorKey())
                    .strip();
            URLConnection request = URI.create(monitor + "/metrics").toURL().openConnection(Proxy.NO_PROXY);
            request.setRequestProperty("Authorization", "Bearer " + key);
            request.setConnectTimeout(TIMEOUT_MS);
            request.setReadTimeout(TIMEOUT_MS);
            try (InputStream page = request.getInputStream()) {
                return new String(page.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the metrics of " + node.name(), e);
        }
    }

    static NodeMetrics parse(String page) {
        Map<Series, Double> values = new HashMap<>();
        page.lines().map(LINE::matcher).filter(Matcher::matches).forEach(line -> {
            Map<String, String> labels = LABEL.matcher(line.group())
                    .results()
                    .collect(Collectors.toMap(
                            label -> label.group(1), label -> label.group(2), (first, later) -> first));
            values.put(new Series(line.group(1), labels), Double.parseDouble(line.group(3)));
        });
        return new NodeMetrics(values);
    }

    NodeMetrics since(NodeMetrics earlier) {
        Map<Series, Double> growth = new HashMap<>(values);
        growth.replaceAll((series, value) -> value - earlier.values.getOrDefault(series, 0.0));
        return new NodeMetrics(growth);
    }

    NodeMetrics plus(NodeMetrics other) {
        Map<Series, Double> sums = new HashMap<>(values);
        other.values.forEach((series, value) -> sums.merge(series, value, Double::sum));
        return new NodeMetrics(sums);
    }

    NodeMetrics where(String label, String value) {
        Map<Series, Double> kept = new HashMap<>(values);
        kept.keySet().removeIf(series -> !value.equals(series.labels.get(label)));
        return new NodeMetrics(kept);
    }

    double sum(String name) {
        return values.entrySet().stream()
                .filter(each -> each.getKey().name.equals(name))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    Map<String, Double> sumsBy(String name, String label) {
        return values.entrySet().stream()
                .filter(each -> each.getKey().name.equals(name))
                .collect(Collectors.toMap(
                        each -> each.getKey().labels.getOrDefault(label, ""), Map.Entry::getValue, Double::sum));
    }

    /** Of a histogram, or NaN if it is empty. */
    double mean(String name) {
        return sum(name + "_sum") / sum(name + "_count");
    }

    /** The same, as if each bucket were evenly filled. */
    double quantile(String name, double share) {
        double wanted = share * sum(name + "_count");
        Map<Double, Double> upTo = new TreeMap<>();
        sumsBy(name + "_bucket", "le")
                .forEach((bound, count) -> upTo.put(Double.valueOf(bound.replace("Inf", "Infinity")), count));
        double lower = 0;
        double below = 0;
        for (Map.Entry<Double, Double> bucket : upTo.entrySet()) {
            if (bucket.getValue() >= wanted) {
                return lower + (bucket.getKey() - lower) * (wanted - below) / (bucket.getValue() - below);
            }
            lower = bucket.getKey();
            below = bucket.getValue();
        }
        return Double.NaN;
    }
}
