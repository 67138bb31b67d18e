package halyard.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import halyard.admin.FileCheck;
import halyard.admin.VenueOption;
import halyard.admin.Wait;
import halyard.monitor.ShardState;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterStatus;
import halyard.testbed.Json;
import halyard.testbed.LocalCluster;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows a venue's shards, and a local cluster's nodes and faults.")
final class StatusCommand implements Callable<Integer> {
    private static final int HALTED = 3;

    /** A takeover is no halt. */
    private static final Duration TAKEOVER_LIMIT = Duration.ofSeconds(2);

    private record WithFiles(@JsonUnwrapped ClusterStatus status, List<String> outdatedFiles) {}

    @ArgGroup
    VenueOption where = new VenueOption();

    @Option(names = "--json", description = "Prints JSON in place of tables.")
    boolean json;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() {
        PrintWriter out = spec.commandLine().getOut();
        if (json) {
            // Programs poll this through faults, and read the primaries from it.
            ClusterStatus seen = look();
            out.println(
                    Json.text(new WithFiles(seen, new FileCheck(where.read(), seen.shards()).nodesWithOtherFiles())));
            return ExitCode.OK;
        }
        ClusterStatus status =
                Wait.poll(TAKEOVER_LIMIT, this::look, seen -> halted(seen).isEmpty());
        status.lines().forEach(out::println);
        var files = new FileCheck(where.read(), status.shards());
        files.nodesWithOtherFiles()
                .forEach(node -> out.println(node + ": its venue file is out of date, or this one is"));
        files.differenceFromDirectory().ifPresent(out::println);
        List<Integer> halted = halted(status);
        if (halted.isEmpty()) {
            return ExitCode.OK;
        }
        PrintWriter err = spec.commandLine().getErr();
        List<Integer> unseen = status.shards().stream()
                .filter(ShardState::hasPrimaryOutOfReach)
                .map(ShardState::id)
                .toList();
        List<Integer> leaderless =
                halted.stream().filter(shard -> !unseen.contains(shard)).toList();
        if (!unseen.isEmpty()) {
            err.println("halyard: these shards follow a primary that this command can't reach: " + unseen);
        }
        if (!leaderless.isEmpty()) {
            err.println("halyard: these shards have no primary, and take no orders: " + leaderless);
        }
        return HALTED;
    }

    private static List<Integer> halted(ClusterStatus status) {
        return status.shards().stream()
                .filter(shard -> shard.primary() == null)
                .map(ShardState::id)
                .toList();
    }

    private ClusterStatus look() {
        return where.file == null
                ? new LocalCluster(new ClusterFolder(where.folder)).status()
                : ClusterStatus.ofShards(where.read());
    }
}
