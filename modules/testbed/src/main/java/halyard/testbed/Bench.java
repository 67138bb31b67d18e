package halyard.testbed;

import halyard.floor.Floor;
import halyard.floor.FloorReport;
import halyard.floor.FloorSettings;
import halyard.floor.SyncMode;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The floor and then Halyard, at a normal rate and at the peak, each on new processes and the same disk. */
public final class Bench {
    private static final List<Integer> FLOOR_JOURNALS = List.of(2, 4);
    private static final List<Integer> FLOOR_SPINS_MICROS = List.of(0, 1_000);
    private static final int WARM_UP_SECONDS = (int) Trial.WARM_UP.toSeconds();

    private final Path parent;
    private final ClusterPlan plan;
    private final int rate;
    private final int seconds;
    private final int runs;
    private final Consumer<String> narrator;
    private final List<String> problems = new ArrayList<>();

    /** The clusters go in new folders under {@code parent}. The rate is the peak, and the normal rate a tenth of it. */
    public Bench(Path parent, ClusterPlan plan, int rate, int seconds, int runs, Consumer<String> narrator) {
        ScenarioSize.requireWithin("--rate", rate, 1_000, 10_000_000);
        ScenarioSize.requireWithin("--seconds", seconds, 1, 3_600);
        ScenarioSize.requireWithin("--runs", runs, 1, 10);
        this.parent = parent;
        this.plan = plan;
        this.rate = rate;
        this.seconds = seconds;
        this.runs = runs;
        this.narrator = narrator;
    }

    /** Returns what went wrong. A missed target is only reported. */
    public List<String> run() {
        List<BenchTable> tables = List.of(new BenchTable(rate / 10), new BenchTable(rate));
        int measurements = FLOOR_JOURNALS.size() * FLOOR_SPINS_MICROS.size() + 1;
        for (int run = 1; run <= runs; run++) {
            for (BenchTable table : tables) {
                narrator.accept(Text.format("Run %d of %d at %,d actions/s", run, runs, table.rate));
                Duration limit = TimeLimit.forLoad(table.rate, (double) measurements * (WARM_UP_SECONDS + seconds));
                try (ScratchCluster scratch = new ScratchCluster(parent, "bench", plan)) {
                    table.add(TimeLimit.within(limit, () -> measure(scratch, table.rate)));
                    if (!problems.isEmpty() && scratch.keep(ScratchCluster.Kept.LOGS)) {
                        narrator.accept("The nodes' logs are in " + scratch.path());
                    }
                }
            }
        }
        narrator.accept(Text.format(
                "\nIn ms, the median of %d runs of %d s, on %d cores",
                runs, seconds, Machine.here().cores()));
        tables.forEach(table -> table.lines().forEach(narrator));
        return problems;
    }

    private BenchTable.Run measure(ScratchCluster scratch, int atRate) throws IOException {
        FloorReport floor = bestFloor(scratch.path(), atRate);
        Trial trial = new Trial(scratch, narrator);
        long fromNs = Trial.WARM_UP.toNanos();
        long toNs = fromNs + seconds * Trial.SECOND_NS;
        List<Usage> engines = new ArrayList<>();
        List<Usage> gateways = new ArrayList<>();
        trial.start();
        Profile profile = Profile.of(Profile.freshSeed(), Phase.of(atRate, WARM_UP_SECONDS + seconds));
        LoadReport report = trial.load(trial.flow(profile), load -> {
            for (long ns : List.of(fromNs, toNs)) {
                load.awaitElapsedOrEnd(ns);
                engines.add(Usage.of(trial.cluster, NodeKind.ENGINE));
                gateways.add(Usage.of(trial.cluster, NodeKind.GATEWAY));
            }
        });
        trial.check();
        problems.addAll(trial.problems());
        if (engines.size() < 2 || trial.diskRanLow()) {
            throw new ClusterException(
                    "the load ended early: " + (trial.diskRanLow() ? "the disk ran low" : String.join("; ", problems)));
        }
        Window window = report.window(fromNs, toNs);
        narrator.accept(Text.format("Halyard: p99 %.2f ms", Scorecard.p99(window)));
        return new BenchTable.Run(
                floor,
                window,
                cores(engines),
                cores(gateways),
                (engines.get(1).writtenBytes() - engines.get(0).writtenBytes())
                        / (double) Site.COUNT
                        / window.acksArrived());
    }

    private double cores(List<Usage> beforeAndAfter) {
        return (beforeAndAfter.get(1).cpuSeconds() - beforeAndAfter.get(0).cpuSeconds()) / seconds;
    }

    private FloorReport bestFloor(Path folder, int atRate) throws IOException {
        List<FloorReport> floors = new ArrayList<>();
        for (int journals : FLOOR_JOURNALS) {
            for (int spinMicros : FLOOR_SPINS_MICROS) {
                FloorReport floor = Floor.run(new FloorSettings(
                        atRate, seconds, WARM_UP_SECONDS, journals, spinMicros, SyncMode.WRITE_THROUGH, 1, folder));
                narrator.accept(Text.format(
                        "Floor, %d journals, %s: p99 %.2f ms",
                        journals, spinMicros == 0 ? "sleeping" : "spinning", worseP99(floor)));
                floors.add(floor);
            }
        }
        return Collections.min(floors, Comparator.comparingDouble(Bench::worseP99));
    }

    /** A floor that left records without an ack doesn't count. */
    private static double worseP99(FloorReport floor) {
        return floor.acked() < floor.offered()
                ? Double.POSITIVE_INFINITY
                : Scorecard.worst(floor.latencyMs().values().stream()
                        .mapToDouble(FloorReport.Latency::p99)
                        .toArray());
    }
}
