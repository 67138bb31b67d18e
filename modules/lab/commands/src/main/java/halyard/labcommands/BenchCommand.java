package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import halyard.testbed.Bench;
import halyard.testbed.BenchPart;
import halyard.testbed.BenchSize;
import halyard.testbed.ClusterPlan;
import halyard.testbed.Economy;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
        name = "bench",
        description = "Measures latency against the floor, the highest rate that holds, and each stage's cost.",
        sortOptions = false)
public final class BenchCommand implements Callable<Integer> {
    @Option(
            names = "--only",
            paramLabel = "PART",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all")
    List<BenchPart> parts = new ArrayList<>();

    @Option(
            names = "--profiles",
            paramLabel = "NAME",
            split = ",",
            description = "profiles: which to run, and without --only no other part. stages and crowd run the first."
                    + " Default: the spike and all its variants")
    List<String> profiles = new ArrayList<>();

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

    @Option(
            names = "--hold",
            paramLabel = "R",
            description = "capacity, even, instrument: the first rate to try. Default: found by a ramp")
    @Nullable
    Integer hold;

    @Option(
            names = "--sessions",
            paramLabel = "N",
            description =
                    "sessions, crowd: order sessions. The first adds a fifth as many feeds. Default: ${DEFAULT-VALUE}")
    int sessions = 5_000;

    @Mixin
    CheckBudgetOption checked = new CheckBudgetOption();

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
    Path parent = LocalFolder.runFolder();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        ClusterPlan plan = new ClusterPlan(shards, basePort, null, null);
        List<ProfileName> chosen = profiles.isEmpty()
                ? ProfileName.spikes()
                : profiles.stream().map(ProfileName::of).distinct().toList();
        List<BenchPart> unlessNamed = profiles.isEmpty() ? List.of(BenchPart.values()) : List.of(BenchPart.PROFILES);
        BenchSize size = new BenchSize(
                rate, seconds, runs, sessions, hold, chosen, new Economy(false, checked.orElse(40_000_000)));
        Bench bench = new Bench(parent, plan, size, out::println);
        int status = ScratchOptions.conclude(bench.run(parts.isEmpty() ? unlessNamed : parts), out);
        out.println(bench.lastLine());
        return status;
    }
}
