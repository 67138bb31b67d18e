package halyard.cli;

import halyard.testbed.ClusterStatus;
import halyard.testbed.Json;
import halyard.testbed.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows a local cluster's nodes, shards and faults.")
final class StatusCommand implements Runnable {
    @Mixin
    FolderOption folder = new FolderOption();

    @Option(names = "--json", description = "Prints JSON in place of tables.")
    boolean json;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        ClusterStatus status = new LocalCluster(folder.open()).status();
        spec.commandLine().getOut().println(json ? Json.text(status) : String.join("\n", status.lines()));
    }
}
