package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.floor.FloorReport;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import halyard.load.Audience;
import halyard.load.Latency;
import halyard.load.LoadReport;
import halyard.load.LoadSettings;
import halyard.load.Window;
import halyard.node.NodeKind;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The floor and then Halyard, with the usual clients, on each load profile, or with a crowd of sessions and feeds. */
final class LatencyBench {
    /** 5,000 order sessions come with 50 whole-venue feeds and 950 filtered ones. */
    private static final int SESSIONS_PER_WHOLE_FEED = 100;

    private static final int FILTERED_PER_WHOLE_FEED = 19;

    private record CrowdRun(BenchTable.Run run, Latency feedDelay, long disconnects) {}

    private final BenchRig rig;
    private final BenchSize size;

    LatencyBench(BenchRig rig) {
        this.rig = rig;
        size = rig.size;
    }

    /** Returns its table. */
    List<String> withUsualClients() {
        BenchTable normal = new BenchTable(size.rate() / 10);
        BenchTable peak = new BenchTable(size.rate());
        for (int run = 1; run <= size.runs(); run++) {
            for (BenchTable table : List.of(normal, peak)) {
                rig.narrator.accept(Text.format("Run %d of %d at %,d actions/s", run, size.runs(), table.rate));
                table.add(rig.measure(table.rate, expectedSeconds(), (trial, folder) -> {
                    FloorReport floor = BestFloor.find(folder, table.rate, size.seconds(), rig.narrator);
                    trial.start();
                    return send(trial, floor, usualTraffic(trial, table.rate), UnaryOperator.identity(), () -> {});
                }));
            }
        }
        addResults("normal", normal);
        addResults("peak", peak);
        return Stream.concat(normal.lines().stream(), peak.lines().stream()).toList();
    }

    /** Returns a line for each. The profiles of one run share its floor. */
    List<String> withEachProfile() {
        Map<ProfileName, BenchTable> tables = new LinkedHashMap<>();
        for (int run = 1; run <= size.runs(); run++) {
            FloorReport floor = rig.measure(
                    size.rate(),
                    expectedSeconds(),
                    (trial, folder) -> BestFloor.find(folder, size.rate(), size.seconds(), rig.narrator));
            for (ProfileName name : size.profiles()) {
                rig.narrator.accept(Text.format("Run %d of %d on %s", run, size.runs(), name));
                Profile profile = size.profileAtPeak(name);
                BenchTable table = tables.computeIfAbsent(name, unused -> new BenchTable(size.rate()));
                table.add(rig.measure(profile.topRate(), expectedSeconds(), (trial, folder) -> {
                    trial.start();
                    return send(trial, floor, trial.traffic(profile), UnaryOperator.identity(), () -> {});
                }));
            }
        }
        List<String> lines = new ArrayList<>(List.of(BenchTable.heading(size.rate())));
        tables.forEach((name, table) -> {
            addResults(name.toString().replace('-', '_'), table);
            lines.add(table.line(name.toString()));
        });
        return lines;
    }

    /** Returns its table. */
    List<String> withCrowd() {
        BenchTable table = new BenchTable(size.rate());
        List<CrowdRun> runs = new ArrayList<>();
        for (int run = 1; run <= size.runs(); run++) {
            rig.narrator.accept(Text.format("Run %d of %d with %,d order sessions", run, size.runs(), size.sessions()));
            runs.add(rig.measure(size.rate(), expectedSeconds(), this::sendWithCrowd));
        }
        runs.forEach(run -> table.add(run.run));
        double[] feedBehindMs = runs.stream()
                .mapToDouble(run -> Scorecard.p99(run.feedDelay)
                        - Scorecard.p99(run.run.halyard().sinceSequencing()))
                .toArray();
        addResults("sessions", table);
        rig.result("sessions_feed_behind_ms", Scorecard.median(feedBehindMs));

        Scorecard card = new Scorecard();
        card.atMost("sessions: ack p99 over the floor's", table.median(BenchTable.Run::p99Ratio), 1.5);
        card.show(
                "sessions: the generator's lag, p99, ms",
                table.median(run -> run.halyard().sendLag().p99()));
        card.atMost("sessions: feed p99 less the ack's, median, ms", Scorecard.median(feedBehindMs), 1);
        card.show("sessions: feed p99 less the ack's, worst, ms", Scorecard.worst(feedBehindMs));
        card.atMost(
                "sessions: subscribers disconnected",
                runs.stream().mapToDouble(run -> (double) run.disconnects).sum(),
                0);
        return Stream.concat(table.figures().stream(), card.lines().stream()).toList();
    }

    private CrowdRun sendWithCrowd(Trial trial, Path folder) throws IOException {
        FloorReport floor = BestFloor.find(folder, size.rate(), size.seconds(), rig.narrator);
        int wholeFeeds = size.sessions() / SESSIONS_PER_WHOLE_FEED;
        int perSite = size.sessionsPerSite(trial.cluster.venue());
        List<Latency> delays = new ArrayList<>();
        trial.start();
        try (Audience audience = trial.audience()) {
            audience.subscribe(wholeFeeds, FILTERED_PER_WHOLE_FEED * wholeFeeds);
            BenchTable.Run run = send(
                    trial,
                    floor,
                    usualTraffic(trial, size.rate()),
                    settings -> settings.sessionsPerSite(perSite),
                    () -> delays.add(audience.takeDelay()));
            return new CrowdRun(run, delays.get(1), audience.disconnects());
        }
    }

    private Traffic usualTraffic(Trial trial, int rate) {
        return trial.traffic(trial.wholeVenue(), size.phaseAt(rate));
    }

    /** {@code atEdge} runs at the start of the measurement and at its end. */
    private BenchTable.Run send(
            Trial trial, FloorReport floor, Traffic traffic, UnaryOperator<LoadSettings> tuning, Runnable atEdge) {
        List<Usage> engines = new ArrayList<>();
        List<Usage> gateways = new ArrayList<>();
        LoadReport report = trial.load(traffic, tuning, load -> {
            for (long ns : List.of(size.fromNs(), size.toNs())) {
                load.awaitElapsedOrEnd(ns);
                atEdge.run();
                engines.add(Usage.of(trial.cluster, NodeKind.ENGINE));
                gateways.add(Usage.of(trial.cluster, NodeKind.GATEWAY));
            }
        });
        if (gateways.size() < 2) {
            throw new ClusterException("the load ended early: " + String.join("; ", trial.problems()));
        }
        Window window = report.window(size.fromNs(), size.toNs());
        rig.narrator.accept(Text.format("Halyard: p99 %.2f ms", Scorecard.p99(window)));
        return new BenchTable.Run(
                floor,
                window,
                cores(engines),
                cores(gateways),
                (engines.get(1).writtenBytes() - engines.get(0).writtenBytes())
                        / (double) Site.COUNT
                        / window.acksArrived());
    }

    private void addResults(String name, BenchTable table) {
        rig.result(
                name + "_p99_ms",
                table.median(run -> run.worseOf(site -> run.ours(site).p99())));
        rig.result(name + "_p99_ratio", table.median(BenchTable.Run::p99Ratio));
        rig.result(name + "_cores", table.median(run -> run.engineCores() + run.gatewayCores()));
    }

    private double cores(List<Usage> beforeAndAfter) {
        return (beforeAndAfter.get(1).cpuSeconds() - beforeAndAfter.get(0).cpuSeconds()) / size.seconds();
    }

    private double expectedSeconds() {
        return (BestFloor.TRIES + 1) * size.toNs() / 1e9;
    }
}
