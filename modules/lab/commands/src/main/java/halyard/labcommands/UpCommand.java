package halyard.labcommands;

import halyard.node.Machine;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPaths;
import halyard.testbed.LocalCluster;
import halyard.testbed.Node;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "up", description = "Starts a three-site cluster on this machine, or whatever of it isn't running.")
public final class UpCommand implements Runnable {
    @Mixin
    FolderOption folder = new FolderOption();

    @Mixin
    PlanOptions plan = new PlanOptions();

    @Option(
            names = "--patience",
            paramLabel = "S",
            description = "Seconds to wait without progress. Default: ${DEFAULT-VALUE}")
    int patienceSeconds = (int) LocalCluster.DEFAULT_PATIENCE.toSeconds();

    @Option(
            names = "--without",
            paramLabel = "NAME",
            description = "Leaves a site or a node stopped, and doesn't wait for shards to serve.")
    @Nullable
    String without;

    @Option(
            names = "--feeds",
            paramLabel = "N",
            description = "Feed nodes in each site, on 4 more ports each. Default: 1, or 0 on fewer than 8 cores.")
    @Nullable
    Integer feeds;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        if (patienceSeconds < 1) {
            throw new IllegalArgumentException("--patience must be at least 1");
        }
        if (feeds == null && !new ClusterPaths(folder.path).holdsCluster()) {
            feeds = Machine.here().isSmall() ? 0 : 1;
        }
        LocalCluster cluster = new LocalCluster(
                ClusterFolder.openOrCreate(folder.path, plan.plan().withFeeds(feeds)));
        Duration patience = Duration.ofSeconds(patienceSeconds);
        List<Node> started = without == null ? cluster.up(patience) : cluster.upWithout(without, patience);
        long serving = without == null
                ? cluster.venue().shardCount()
                : cluster.shards().stream()
                        .filter(shard -> shard.primary() != null)
                        .count();
        PrintWriter out = spec.commandLine().getOut();
        out.println("Nodes started: " + started.size() + ". Shards serving: " + serving + ". Folder: "
                + cluster.folder().path());
        out.println(cluster.folder().describeConsole());
        cluster.faults().describe().forEach(fault -> out.println("Still in force: " + fault + "."));
    }
}
