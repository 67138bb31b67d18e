package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.costs.Baseline;
import halyard.costs.Build;
import halyard.costs.Costs;
import halyard.costs.Stage;
import halyard.costs.Traffic;
import halyard.flow.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "costs",
        description = "Compares each stage's cost on one core with another build's, and with its budget.",
        sortOptions = false)
public final class CostsCommand implements Callable<Integer> {
    private static final int MAX_ROUNDS = 5000;

    @Option(
            names = "--only",
            paramLabel = "STAGE",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all")
    List<Stage> stages = new ArrayList<>();

    @Option(names = "--flow", paramLabel = "F", description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}")
    Traffic traffic = Traffic.QUOTES;

    @Option(
            names = "--baseline",
            paramLabel = "B",
            description = "A commit, or a checkout's folder. With '.', the ratios show the noise."
                    + " Default: ${DEFAULT-VALUE}, the release that the budgets refer to")
    String baseline = Baseline.RELEASE;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description = "Each build's measured turns, of up to 3,072 actions. Default: ${DEFAULT-VALUE}")
    int rounds = 200;

    @Option(names = "--warm-up", paramLabel = "N", description = "Rounds before those. Default: ${DEFAULT-VALUE}")
    int warmUpRounds = 100;

    @Option(names = "--seed", paramLabel = "N", description = "Of the flow. Default: a new one")
    long seed = Profile.freshSeed();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where to make the run's folder. Default: ${DEFAULT-VALUE}")
    Path parent = LocalFolder.runFolder();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        if (rounds < 1 || rounds > MAX_ROUNDS || warmUpRounds < 0 || warmUpRounds > MAX_ROUNDS) {
            throw new ParameterException(
                    spec.commandLine(), "--rounds must be 1 to " + MAX_ROUNDS + ", and --warm-up 0 to as many");
        }
        PrintWriter out = spec.commandLine().getOut();
        Path root = Path.of(System.getProperty("halyard.root", ".")).toAbsolutePath();
        Build other = Baseline.find(baseline, root, out::println);
        out.println("Against " + baseline + ", on " + traffic + " with seed " + seed + ". Every answer is checked.");
        List<Stage> chosen = stages.isEmpty() ? List.of(Stage.values()) : stages;
        var settings = new Costs.Settings(Build.running(), other, chosen, traffic, seed, warmUpRounds, rounds);
        return ScratchOptions.conclude(Costs.run(settings, parent, out), out);
    }
}
