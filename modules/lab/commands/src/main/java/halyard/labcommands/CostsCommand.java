package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.costs.Baseline;
import halyard.costs.Build;
import halyard.costs.Costs;
import halyard.costs.Stage;
import halyard.costs.TextCosts;
import halyard.costs.Traffic;
import halyard.flow.Profile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
    private static final int LONG_ROUNDS = 200;
    private static final int SHORT_ROUNDS = 50;

    @Option(
            names = "--only",
            paramLabel = "STAGE",
            split = ",",
            description = "Some of ${COMPLETION-CANDIDATES}. Default: all")
    List<Stage> stages = new ArrayList<>();

    @Option(names = "--text", description = "Gives this build's cost of an action over FIX and WebSocket instead.")
    boolean text;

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
            description = "Each build's measured turns, of a few thousand actions. Default: " + LONG_ROUNDS + ", or "
                    + SHORT_ROUNDS + " without the indexer and the helpers")
    @Nullable
    Integer rounds;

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
        List<Stage> chosen = stages.isEmpty() ? List.of(Stage.values()) : stages;
        int usualRounds = chosen.stream().anyMatch(Stage::comesInLumps) ? LONG_ROUNDS : SHORT_ROUNDS;
        int measured = rounds == null ? usualRounds : rounds;
        if (measured < 1 || measured > MAX_ROUNDS) {
            throw new ParameterException(spec.commandLine(), "--rounds must be 1 to " + MAX_ROUNDS);
        }
        PrintWriter out = spec.commandLine().getOut();
        if (text) {
            TextCosts.run(measured, seed, parent, out);
            return 0;
        }
        Path root = Path.of(System.getProperty("halyard.root", ".")).toAbsolutePath();
        Build other = Baseline.find(baseline, root, out::println);
        out.println("Against " + baseline + ", on " + traffic + " with seed " + seed + ". Every answer is checked.");
        var settings = new Costs.Settings(Build.running(), other, chosen, traffic, seed, measured);
        return ScratchOptions.conclude(Costs.run(settings, parent, out), out);
    }
}
