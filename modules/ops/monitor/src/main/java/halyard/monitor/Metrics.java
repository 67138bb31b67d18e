package halyard.monitor;

import halyard.runtime.Security;
import io.prometheus.metrics.config.EscapingScheme;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;

/** One scrape's answer. The values are read from where they already are, so nothing is counted for Prometheus's sake. */
final class Metrics {
    /** Not the metrics of threads, whose search for deadlocks stops them all. */
    private static final PrometheusRegistry PROCESS = new PrometheusRegistry();

    static {
        ProcessMetrics.builder().register(PROCESS);
        JvmMemoryMetrics.builder().register(PROCESS);
        JvmGarbageCollectorMetrics.builder().register(PROCESS);
    }

    private final List<MetricSnapshot> snapshots = new ArrayList<>();

    Metrics(String node, String site, String kind, boolean ready, Security security) {
        Labels labels = Labels.of("node", node, "site", site, "kind", kind);
        gauge("halyard_node_ready", "Whether /readyz answers 200.", point -> point.accept(labels, ready ? 1 : 0));
        gauge(
                "halyard_node_certificate_expiry_timestamp_seconds",
                "When clients stop accepting its certificate.",
                point -> security.certificateExpiry()
                        .ifPresent(expiry -> point.accept(labels, (double) expiry.getEpochSecond())));
        ThreadMetrics.addTo(this, Labels.of("node", node, "site", site));
    }

    void gauge(String name, String help, Consumer<ObjDoubleConsumer<Labels>> points) {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
        points.accept((labels, value) -> gauge.dataPoint(
                GaugeDataPointSnapshot.builder().labels(labels).value(value).build()));
        add(gauge.build());
    }

    /** The library adds {@code _total} to the name. */
    void counter(String name, String help, Consumer<ObjDoubleConsumer<Labels>> points) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
        points.accept((labels, value) -> counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
        add(counter.build());
    }

    void add(MetricSnapshot snapshot) {
        snapshots.add(snapshot);
    }

    Reply toReply() {
        var all = new ArrayList<>(snapshots);
        PROCESS.scrape().forEach(all::add);
        var text = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(all), EscapingScheme.DEFAULT);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return Reply.of(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }
}
