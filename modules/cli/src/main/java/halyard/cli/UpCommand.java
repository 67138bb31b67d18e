package halyard.cli;

import halyard.testbed.ClusterFolder;
import halyard.testbed.LocalCluster;
import halyard.testbed.Node;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Starts a three-site cluster on this machine, or whatever of it isn't running.")
final class UpCommand implements Runnable {
    @Mixin
    FolderOption folder = new FolderOption();

    @Mixin
    PlanOptions plan = new PlanOptions();

    @Option(
            names = "--patience",
            paramLabel = "S",
            description = "Seconds to wait without progress. Default: ${DEFAULT-VALUE}")
    int patienceSeconds = (int) LocalCluster.DEFAULT_PATIENCE.toSeconds();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        if (patienceSeconds < 1) {
            throw new IllegalArgumentException("--patience must be at least 1");
        }
        LocalCluster cluster = new LocalCluster(ClusterFolder.openOrCreate(folder.path, plan.plan()));
        List<Node> started = cluster.up(Duration.ofSeconds(patienceSeconds));
        PrintWriter out = spec.commandLine().getOut();
        out.println("Nodes started: " + started.size() + ". Shards serving: "
                + cluster.venue().shardCount() + ". Folder: " + cluster.folder().path());
        out.println(cluster.folder().describeConsole());
        cluster.faults().describe().forEach(fault -> out.println("Still in force: " + fault + "."));
    }
}
