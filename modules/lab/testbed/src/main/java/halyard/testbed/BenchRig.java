package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.check.CheckResult;
import halyard.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Gives each of a bench's measurements a new cluster on the same disk, checks it afterwards, and keeps the results. */
final class BenchRig {
    final BenchSize size;
    final Consumer<String> narrator;
    final List<String> problems = new ArrayList<>();

    private final Path parent;
    private final ClusterPlan plan;
    private final List<String> results = new ArrayList<>();

    /** The cluster is not yet started. */
    interface Measurement<T> {
        T take(Trial trial, Path folder) throws IOException;
    }

    BenchRig(Path parent, ClusterPlan plan, BenchSize size, Consumer<String> narrator) {
        this.parent = parent;
        this.plan = plan;
        this.size = size;
        this.narrator = narrator;
    }

    <T> T measure(int rate, double expectedSeconds, Measurement<T> measurement) {
        return measure(plan, rate, expectedSeconds, measurement);
    }

    <T> T measureOneShard(int rate, double expectedSeconds, Measurement<T> measurement) {
        return measure(new ClusterPlan(1, plan.basePort(), null, null), rate, expectedSeconds, measurement);
    }

    private <T> T measure(ClusterPlan planned, int rate, double expectedSeconds, Measurement<T> measurement) {
        try (ScratchCluster scratch = new ScratchCluster(parent, "bench", planned)) {
            Trial trial = new Trial(scratch, size.economy(), narrator);
            T result = TimeLimit.within(TimeLimit.forLoad(rate, expectedSeconds), () -> {
                T taken = measurement.take(trial, scratch.path());
                check(trial);
                return taken;
            });
            problems.addAll(trial.problems());
            if (!trial.problems().isEmpty() && scratch.keep(ScratchCluster.Kept.EVIDENCE)) {
                narrator.accept("The nodes' logs and any record are in " + scratch.path());
            }
            if (trial.diskRanLow()) {
                throw new ClusterException("the load ended early: the disk ran low");
            }
            return result;
        }
    }

    private void check(Trial trial) throws IOException {
        trial.sendStandIns();
        List<CheckResult> results = trial.check();
        if (!results.isEmpty()) {
            long actions = results.stream()
                    .mapToLong(result -> result.count(Verdict.VERIFIED) + result.count(Verdict.PARTLY_VERIFIED))
                    .sum();
            narrator.accept(Text.format("check replayed %,d actions on the reference book", actions));
            if (actions == 0) {
                trial.fail("check had nothing to replay");
            }
        }
    }

    /** Adds a figure to the last line. */
    void result(String name, double value) {
        results.add(Text.format(value == Math.rint(value) ? "%s=%.0f" : "%s=%.2f", name, value));
    }

    String lastLine() {
        return "RESULT " + String.join(" ", results) + " problems=" + problems.size();
    }
}
