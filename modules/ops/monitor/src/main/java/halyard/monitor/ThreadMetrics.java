package halyard.monitor;

import halyard.runtime.AckStage;
import halyard.runtime.Durations;
import halyard.runtime.LoopMeter;
import halyard.runtime.ThreadCpu;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjDoubleConsumer;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a node's threads cost, and the stages of an ack that its loops have timed. */
final class ThreadMetrics {
    private static final List<Double> BOUNDS_SECONDS = IntStream.range(0, Durations.BUCKETS)
            .mapToObj(bucket -> Durations.upperBoundNs(bucket) / 1e9)
            .toList();

    private ThreadMetrics() {}

    static void addTo(Metrics metrics, Labels node) {
        Map<String, ThreadCpu> threads = ThreadCpu.byName();
        List<LoopMeter> meters = LoopMeter.running();
        Map<String, List<LoopMeter>> loops = meters.stream().collect(Collectors.groupingBy(meter -> meter.name));
        metrics.counter(
                "halyard_thread_cpu_seconds", "A thread's CPU time.", each(threads, node, cpu -> cpu.totalNs() / 1e9));
        metrics.counter(
                "halyard_thread_user_seconds",
                "The part of it outside the kernel.",
                each(threads, node, cpu -> cpu.userNs() / 1e9));
        metrics.counter(
                "halyard_thread_polling_seconds",
                "The part of it in polls that found nothing.",
                each(
                        loops,
                        node,
                        alike -> alike.stream().mapToLong(LoopMeter::pollingNs).sum() / 1e9));
        metrics.counter("halyard_thread_turns", "The turns of its loop.", each(loops, node, alike ->
                (double) alike.stream().mapToLong(LoopMeter::turns).sum()));
        metrics.add(stages(meters, node));
    }

    private static HistogramSnapshot stages(List<LoopMeter> meters, Labels node) {
        HistogramSnapshot.Builder stages = HistogramSnapshot.builder()
                .name("halyard_ack_stage_seconds")
                .help("A stage of the way to an ack, counted once for each byte that passed it.");
        for (AckStage stage : AckStage.values()) {
            for (boolean atPrimary : List.of(true, false)) {
                List<Durations> parts =
                        meters.stream().map(meter -> meter.of(stage, atPrimary)).toList();
                List<Long> weights = IntStream.range(0, Durations.BUCKETS)
                        .mapToObj(bucket -> parts.stream()
                                .mapToLong(part -> part.weight(bucket))
                                .sum())
                        .toList();
                if (weights.stream().anyMatch(weight -> weight > 0)) {
                    stages.dataPoint(HistogramDataPointSnapshot.builder()
                            .labels(node.add("stage", stage.toString()).add("role", atPrimary ? "primary" : "backup"))
                            .classicHistogramBuckets(ClassicHistogramBuckets.of(BOUNDS_SECONDS, weights))
                            .sum(parts.stream().mapToDouble(Durations::sumNs).sum() / 1e9)
                            .build());
                }
            }
        }
        return stages.build();
    }

    private static <T> Consumer<ObjDoubleConsumer<Labels>> each(
            Map<String, T> byThread, Labels node, ToDoubleFunction<T> value) {
        return point ->
                byThread.forEach((thread, own) -> point.accept(node.add("thread", thread), value.applyAsDouble(own)));
    }
}
