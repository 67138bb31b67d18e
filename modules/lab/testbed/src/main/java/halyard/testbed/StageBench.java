package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.LoadSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** What each stage costs at the peak, and where an ack's time goes. */
final class StageBench {
    /** The load goes on past the last reading, so that its threads are still there. */
    private static final double SPARE_SECONDS = 2;

    private final BenchRig rig;
    private final BenchSize size;
    private final BenchPart part;

    StageBench(BenchRig rig, BenchPart part) {
        this.rig = rig;
        this.part = part;
        size = rig.size;
    }

    /** Returns each run's tables. */
    List<String> run() {
        List<StageReport> reports = new ArrayList<>();
        for (int run = 1; run <= size.runs(); run++) {
            rig.narrator.accept(Text.format("Run %d of %d of %s", run, size.runs(), part));
            reports.add(rig.measure(size.rate(), size.toNs() / 1e9 + SPARE_SECONDS, (trial, folder) -> measure(trial)));
        }
        for (String name : reports.get(0).results.keySet()) {
            rig.result(
                    part + "_" + name,
                    Scorecard.median(reports.stream()
                            .mapToDouble(report -> report.results.getOrDefault(name, Double.NaN))
                            .toArray()));
        }
        return reports.stream().flatMap(report -> report.lines.stream()).toList();
    }

    private StageReport measure(Trial trial) {
        Profile measured = size.profileAtPeak(size.profiles().get(0));
        List<Phase> phases = new ArrayList<>(measured.phases());
        phases.add(Phase.of(size.rate(), SPARE_SECONDS));
        UnaryOperator<LoadSettings> tuning = part == BenchPart.CROWD
                ? settings -> settings.sessionsPerSite(size.sessionsPerSite(trial.cluster.venue()))
                : UnaryOperator.identity();
        trial.start();
        ClusterReading.take(trial.cluster); // A node's first page is slow.
        List<ClusterReading> readings = new ArrayList<>();
        LoadReport report = trial.load(trial.traffic(measured.withPhases(phases)), tuning, load -> {
            for (long ns : List.of(size.fromNs(), size.toNs())) {
                load.awaitElapsed(ns);
                readings.add(ClusterReading.take(trial.cluster));
            }
            load.stop();
        });
        if (readings.size() < 2) {
            throw new ClusterException("the load ended early: " + String.join("; ", trial.problems()));
        }
        return new StageReport(
                trial.cluster.venue(), readings.get(0), readings.get(1), report.window(size.fromNs(), size.toNs()));
    }
}
