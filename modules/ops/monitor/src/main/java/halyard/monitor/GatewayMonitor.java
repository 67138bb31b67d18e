package halyard.monitor;

import halyard.adapter.Host;
import halyard.gateway.base.Meters;
import halyard.gateway.feed.FeedHub;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.List;
import java.util.stream.Stream;

/** A gateway's or feed node's pages. Readiness and metrics only read its {@link Meters}, and ask nothing of the replicas. */
final class GatewayMonitor {
    private static final List<Double> LATENCY_BOUNDS_SECONDS = Stream.concat(
                    Meters.LATENCY_BOUNDS_MICROS.stream().map(micros -> micros / 1e6),
                    Stream.of(Double.POSITIVE_INFINITY))
            .toList();

    private final Host host;
    private final Loop loop;
    private final boolean isFeedNode;

    private GatewayMonitor(Host host, Loop loop) {
        this.host = host;
        this.loop = loop;
        isFeedNode = host.venue().current().marketData().nodes().stream()
                .anyMatch(node -> node.name().equals(host.name()));
    }

    static Duty serve(Host host, Loop loop, Routes routes) {
        var monitor = new GatewayMonitor(host, loop);
        routes.open("/readyz", reply -> reply.accept(Reply.readiness(monitor.isReady())));
        routes.forOperators("/metrics", reply -> reply.accept(monitor.metrics()));
        return monitor.isFeedNode ? nowNs -> Long.MAX_VALUE : Console.serve(host, loop, routes);
    }

    /** Were every shard needed, one halted shard would take all gateways out of their load balancers. */
    private boolean isReady() {
        return shardsInReach() > 0;
    }

    private long shardsInReach() {
        return host.metersOf("binary").shardsInReach(loop.nanoTime());
    }

    private Reply metrics() {
        var metrics = new Metrics(
                host.name(),
                host.site().toString(),
                isFeedNode ? "feed" : "gateway",
                isReady(),
                host.venue().securityOf(host.name()));
        List<Traffic> interfaces = Traffic.read(host.meters());
        metrics.gauge(
                "halyard_gateway_shards_out_of_reach",
                "Shards whose primary this gateway can't send to.",
                point -> point.accept(Labels.of("site", host.site().toString()), (double)
                        (host.venue().current().shardCount() - shardsInReach())));
        metrics.gauge(
                "halyard_gateway_in_far_site",
                "1 if its site is the far one, so that every ack takes a long round trip.",
                point -> point.accept(
                        Labels.of("site", host.site().toString()),
                        host.venue().current().geography().isFar(host.site()) ? 1.0 : 0.0));
        metrics.gauge(
                "halyard_gateway_sessions",
                "Open sessions.",
                point -> interfaces.forEach(each -> point.accept(labels(each), (double) each.sessions())));
        metrics.counter(
                "halyard_gateway_rejects",
                "Retryable rejects.",
                point -> interfaces.forEach(each -> each.rejects()
                        .forEach((cause, count) ->
                                point.accept(labels(each).add("cause", cause), count.doubleValue()))));
        metrics.counter(
                "halyard_gateway_unknown_answers",
                "Attempts whose outcome this gateway could not learn in time.",
                point -> interfaces.forEach(each -> point.accept(labels(each), (double) each.unknowns())));
        HistogramSnapshot.Builder latency = HistogramSnapshot.builder()
                .name("halyard_gateway_ack_seconds")
                .help("From reading an attempt to having its final ack.");
        interfaces.forEach(each -> latency.dataPoint(HistogramDataPointSnapshot.builder()
                .labels(labels(each))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(LATENCY_BOUNDS_SECONDS, each.acks()))
                .sum(each.latencySumMicros() / 1e6)
                .build()));
        metrics.add(latency.build());
        addFeed(metrics, host.feed().hub());
        return metrics.toReply();
    }

    private void addFeed(Metrics metrics, FeedHub hub) {
        Labels site = Labels.of("site", host.site().toString());
        metrics.gauge(
                "halyard_feed_subscriptions",
                "Subscriptions to the order-level feed.",
                point -> point.accept(site, (double) hub.subscriptions()));
        metrics.gauge(
                "halyard_feed_viewers",
                "Connections that watch streams for people.",
                point -> point.accept(site, (double) hub.viewers()));
        metrics.gauge(
                "halyard_feed_shards_in_memory",
                "Shards whose public books this node keeps now.",
                point -> point.accept(site, (double) hub.shardsInMemory()));
        metrics.counter(
                "halyard_feed_messages",
                "Messages sent from this node's memory.",
                point -> point.accept(site, (double) hub.sent()));
    }

    private Labels labels(Traffic traffic) {
        return Labels.of("interface", traffic.name(), "site", host.site().toString());
    }
}
