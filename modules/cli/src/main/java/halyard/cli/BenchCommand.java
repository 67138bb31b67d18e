package halyard.cli;

import halyard.flow.Profile;
import halyard.testbed.Bench;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Measures the floor and Halyard in turn, at normal load and at the peak.",
        sortOptions = false)
final class BenchCommand implements Callable<Integer> {
    @Option(
            names = "--rate",
            paramLabel = "R",
            description = "The peak; normal load is a tenth. Default: ${DEFAULT-VALUE}")
    int rate = Profile.SPIKE_RATE;

    @Option(
            names = "--seconds",
            paramLabel = "S",
            description = "Each measurement, after 5 s of warm-up. Default: ${DEFAULT-VALUE}")
    int seconds = 10;

    @Option(names = "--runs", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}")
    int runs = 3;

    @Option(names = "--shards", paramLabel = "N", description = "Default: as for up.")
    @Nullable
    Integer shards;

    @Option(names = "--base-port", paramLabel = "P", description = "The cluster's first port. Default: a free one")
    @Nullable
    Integer basePort;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "A folder on the disk to measure. Default: ${DEFAULT-VALUE}")
    Path parent = ClusterFolder.runFolder();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        ClusterPlan plan = new ClusterPlan(shards, basePort, null, null);
        return ScratchOptions.conclude(new Bench(parent, plan, rate, seconds, runs, out::println).run(), out);
    }
}
