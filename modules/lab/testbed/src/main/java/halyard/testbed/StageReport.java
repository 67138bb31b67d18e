package halyard.testbed;

import halyard.load.Latency;
import halyard.load.Window;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.runtime.AckStage;
import halyard.runtime.ThreadCpu;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** What each kind of thread cost between two readings, and where an ack's time went. */
final class StageReport {
    private static final String STAGES = "halyard_ack_stage_seconds";
    private static final String GATEWAY_ACKS = "halyard_gateway_ack_seconds";
    private static final double LEAST_CORES_SHOWN = 0.01;

    final List<String> lines = new ArrayList<>();
    /** The main figures, by their names in the bench's last line. */
    final Map<String, Double> results = new LinkedHashMap<>();

    private final Map<Node, NodeMetrics> growth = new HashMap<>();
    private final double seconds;
    private final double actions;

    private record OwnWork(ThreadCost cost, double actions) {}

    StageReport(Venue venue, ClusterReading first, ClusterReading last, Window window) {
        seconds = (last.atNs() - first.atNs()) / 1e9;

        last.pages()
                .forEach((node, page) -> growth.put(
                        node,
                        NodeMetrics.parse(page)
                                .since(NodeMetrics.parse(
                                        Objects.requireNonNull(first.pages().get(node))))));
        actions = growth.values().stream()
                .mapToDouble(node -> node.sum(GATEWAY_ACKS + "_count"))
                .sum();
        lines.add(Text.format(
                "%-34s cores  busy | ns an action: busy   user kernel polling | actions a turn",
                Text.format("threads, at %,.0f acks/s", actions / seconds)));
        addKinds(NodeKind.GATEWAY);
        addKinds(NodeKind.ENGINE);
        addHotThreads(venue);
        addLoad(first, last);
        addRow("link relays", ThreadCost.unsplit(last.relaySeconds() - first.relaySeconds()), actions);
        results.put("relay_cores", (last.relaySeconds() - first.relaySeconds()) / seconds);
        double diskBytes = (last.writtenBytes() - first.writtenBytes()) / actions;
        double packets = (last.packets() - first.packets()) / actions;
        lines.add(Text.format(
                "an action: %.0f disk bytes in all sites, %.2f of this machine's loopback packets; %.3f%% rejected",
                diskBytes, packets, window.rejectedPercent()));
        results.put("disk_bytes", diskBytes);
        results.put("packets", packets);
        addAckTime(window);
    }

    private void addKinds(NodeKind nodeKind) {
        Map<String, ThreadCost> kinds = new TreeMap<>();
        growth.forEach((node, metrics) -> {
            if (node.kind() == nodeKind) {
                ThreadCost.ofNode(metrics)
                        .forEach((thread, cost) ->
                                kinds.merge(kindOf(thread.replace(node.name(), "listener")), cost, ThreadCost::plus));
            }
        });
        addGroup(nodeKind.toString(), kinds);
    }

    private void addLoad(ClusterReading first, ClusterReading last) {
        Map<String, ThreadCost> kinds = new TreeMap<>();
        last.ownThreads()
                .forEach((thread, cpu) -> kinds.merge(
                        kindOf(thread),
                        ThreadCost.between(first.ownThreads().getOrDefault(thread, new ThreadCpu(0, 0)), cpu),
                        ThreadCost::plus));
        addGroup("generator", kinds);
    }

    private void addGroup(String group, Map<String, ThreadCost> kinds) {
        ThreadCost all = kinds.values().stream().reduce(ThreadCost.NONE, ThreadCost::plus);
        addRow(group + " threads", all, actions);
        kinds.forEach((kind, cost) -> {
            if (cost.total() / seconds >= LEAST_CORES_SHOWN) {
                addRow("  " + kind, cost, actions);
            }
        });
        results.put(group + "_cores", all.total() / seconds);
        results.put(group + "_ns", Math.rint(all.busy() * 1e9 / actions));
    }

    /** A crew leads in its home site, and its thread is named after its first shard. Its matchers share threads, so they count as one. */
    private void addHotThreads(Venue venue) {
        List<OwnWork> sequencers = new ArrayList<>();
        List<OwnWork> matchers = new ArrayList<>();
        growth.forEach((node, metrics) -> {
            Map<String, ThreadCost> costs = ThreadCost.ofNode(metrics);
            Map<String, Double> matched = metrics.sumsBy("halyard_replica_position", "shard");
            venue.engines().stream()
                    .filter(engine -> engine.name().equals(node.name()))
                    .flatMap(engine -> venue.crewsOf(engine).stream())
                    .filter(crew -> venue.homeOf(crew.get(0)) == node.site())
                    .forEach(crew -> {
                        double ofCrew = 0;
                        ThreadCost matching = ThreadCost.NONE;
                        for (int shard : crew) {
                            ofCrew += matched.getOrDefault(Integer.toString(shard), 0.0);
                            matching = matching.plus(
                                    costs.getOrDefault("matcher-" + shard, ThreadCost.unsplit(Double.NaN)));
                        }
                        matchers.add(new OwnWork(matching, ofCrew));
                        sequencers.add(new OwnWork(
                                costs.getOrDefault("sequencer-" + crew.get(0), ThreadCost.unsplit(Double.NaN)),
                                ofCrew));
                    });
        });
        lines.add("for each of its own actions");
        addHottest("sequencer", sequencers);
        addHottest("matcher", matchers);
    }

    private void addHottest(String kind, List<OwnWork> threads) {
        OwnWork hot = threads.stream()
                .max(Comparator.comparingDouble(OwnWork::actions))
                .orElseThrow();
        addRow(Text.format("  hot %s, with %.0f%%", kind, 100 * hot.actions / actions), hot.cost, hot.actions);
        results.put("hot_" + kind + "_ns", Math.rint(hot.cost.busy() * 1e9 / hot.actions));
    }

    private void addRow(String name, ThreadCost cost, double count) {
        double scale = 1e9 / count;
        lines.add(Text.format(
                "%-34s %5.2f %5.2f | %18s %6s %6s %7s | %14s",
                name,
                cost.total() / seconds,
                cost.busy() / seconds,
                cell("%,.0f", cost.busy() * scale),
                cell("%,.0f", cost.user() * scale),
                cell("%,.0f", Math.max(0, cost.total() - cost.user()) * scale),
                cell("%,.0f", cost.polling() * scale),
                cell("%,.1f", count / cost.turns())));
    }

    private void addAckTime(Window window) {
        NodeMetrics near = growth.entrySet().stream()
                .filter(each -> each.getKey().site() != Site.WEST)
                .map(Map.Entry::getValue)
                .reduce(NodeMetrics.NONE, NodeMetrics::plus);
        lines.add("microseconds in North and South      in the primary's site |   in the standby's site");
        lines.add("                                      mean     p50     p99 |    mean     p50     p99");
        for (AckStage stage : AckStage.values()) {
            NodeMetrics own = near.where("stage", stage.toString());
            lines.add(Text.format(
                    "%-34s %s | %s",
                    describe(stage),
                    micros(own.where("role", "primary"), STAGES),
                    micros(own.where("role", "backup"), STAGES)));
        }
        lines.add("in both sites");
        lines.add(Text.format("%-34s %s", "  the generator's lag", micros(window.sendLag())));
        lines.add(Text.format("%-34s %s", "  gateway has it, to its ack", micros(near, GATEWAY_ACKS)));
        lines.add(Text.format("%-34s %s", "  sequenced, to the client", micros(window.sinceSequencing())));
        lines.add(Text.format("%-34s %s", "  all: due, to the client", micros(window.northAndSouth())));
        results.put("p50_ms", Scorecard.p50(window.northAndSouth()));
        results.put("p99_ms", Scorecard.p99(window));
        results.put("lag_p99_ms", Scorecard.p99(window.sendLag()));
    }

    private static String describe(AckStage stage) {
        return switch (stage) {
            case TO_SEQUENCER -> "  to sequencer, over the quickest";
            case SYNC -> "  appended, to its own sync";
            case MATCH -> "  final, to matched";
            case STAMP_TO_FINAL -> "  sequenced, to final";
            case STAMP_TO_MATCHED -> "  sequenced, to matched";
            case STAMP_TO_GATEWAY -> "  sequenced, to back in a gateway";
        };
    }

    private static String micros(NodeMetrics metrics, String histogram) {
        return micros(
                metrics.mean(histogram) * 1e6,
                metrics.quantile(histogram, 0.5) * 1e6,
                metrics.quantile(histogram, 0.99) * 1e6);
    }

    private static String micros(Latency ms) {
        return micros(Double.NaN, Scorecard.p50(ms) * 1e3, Scorecard.p99(ms) * 1e3);
    }

    private static String micros(double mean, double p50, double p99) {
        return Text.format("%7s %7s %7s", cell("%,.0f", mean), cell("%,.0f", p50), cell("%,.0f", p99));
    }

    private static String cell(String layout, double value) {
        return Double.isFinite(value) ? Text.format(layout, value) : "-";
    }

    private static String kindOf(String thread) {
        return thread.replaceAll("-\\d+", "");
    }
}
