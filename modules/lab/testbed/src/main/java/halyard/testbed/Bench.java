package halyard.testbed;

import halyard.node.Machine;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Measures the chosen parts in turn, each on new processes and the same disk. */
public final class Bench {
    private final BenchRig rig;

    /** The clusters go in new folders under {@code parent}. */
    public Bench(Path parent, ClusterPlan plan, BenchSize size, Consumer<String> narrator) {
        rig = new BenchRig(parent, plan, size, narrator);
    }

    /** Returns what went wrong. A missed target is only reported. */
    public List<String> run(List<BenchPart> parts) {
        List<List<String>> tables = parts.stream().distinct().map(this::measure).toList();
        rig.narrator.accept(Text.format(
                "\nLatencies in ms, and the median of %d runs of %d s, on %d cores",
                rig.size.runs(), rig.size.seconds(), Machine.here().cores()));
        tables.forEach(table -> table.forEach(rig.narrator));
        return rig.problems;
    }

    /** The main figures of the run as NAME=VALUE, on one line that starts with RESULT. */
    public String lastLine() {
        return rig.lastLine();
    }

    private List<String> measure(BenchPart part) {
        return switch (part) {
            case LATENCY -> new LatencyBench(rig).withUsualClients();
            case PROFILES -> new LatencyBench(rig).withEachProfile();
            case SESSIONS -> new LatencyBench(rig).withCrowd();
            case CAPACITY, EVEN, INSTRUMENT -> new CapacityBench(rig, part).run();
            case STAGES, CROWD -> new StageBench(rig, part).run();
            case REPLAY -> new ReplayBench(rig).run();
        };
    }
}
