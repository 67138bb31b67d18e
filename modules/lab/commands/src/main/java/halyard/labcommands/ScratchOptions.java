package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.testbed.ClusterPlan;
import halyard.testbed.ScratchCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the ending of commands that run on a cluster of their own. Use it as a picocli mixin. */
final class ScratchOptions {
    @Mixin
    PlanOptions plan = new PlanOptions();

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Where to make the run's folder. Default: ${DEFAULT-VALUE}")
    Path parent = LocalFolder.runFolder();

    @Option(names = "--keep", description = "Keeps the data and the record, to study them.")
    boolean keep;

    /** Feed nodes in each site. */
    int feeds;

    /** Returns its problems. */
    interface Trial {
        List<String> run(ScratchCluster scratch, Consumer<String> narrator) throws IOException;
    }

    /** Prints the last line, and returns the exit status. */
    static int conclude(List<String> problems, PrintWriter out) {
        out.println(problems.isEmpty() ? "\nPASSED" : "\nFAILED: " + String.join("; ", problems));
        return problems.isEmpty() ? 0 : 1;
    }

    /** Returns the exit status. A run that fails leaves its logs and records behind. */
    int run(String name, PrintWriter out, Trial trial) throws IOException {
        return run(name, plan.plan(), out, trial);
    }

    int run(String name, ClusterPlan planned, PrintWriter out, Trial trial) throws IOException {
        try (ScratchCluster scratch = new ScratchCluster(parent, name, planned.withFeeds(feeds))) {
            if (keep) {
                scratch.keep(ScratchCluster.Kept.EVERYTHING);
            }
            boolean passed = false;
            try {
                List<String> problems = trial.run(scratch, out::println);
                passed = problems.isEmpty();
                return conclude(problems, out);
            } finally {
                if (keep) {
                    out.println("The data, the logs and the record are in " + scratch.path());
                } else if (!passed && scratch.keep(ScratchCluster.Kept.EVIDENCE)) {
                    out.println("The nodes' logs and any record are in " + scratch.path());
                }
            }
        }
    }
}
