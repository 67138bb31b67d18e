package halyard.cli;

import halyard.admin.VenueOption;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterStatus;
import halyard.testbed.Json;
import halyard.testbed.LocalCluster;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows a venue's shards, and a local cluster's nodes and faults.")
final class StatusCommand implements Runnable {
    @ArgGroup
    VenueOption where = new VenueOption();

    @Option(names = "--json", description = "Prints JSON in place of tables.")
    boolean json;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        ClusterStatus status = where.file == null
                ? new LocalCluster(new ClusterFolder(where.folder)).status()
                : ClusterStatus.ofShards(where.read());
        spec.commandLine().getOut().println(json ? Json.text(status) : String.join("\n", status.lines()));
    }
}
