package halyard.labcommands;

import halyard.testbed.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stops a local cluster's processes and keeps its data.")
public final class DownCommand implements Runnable {
    @Mixin
    FolderOption folder = new FolderOption();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        int stopped = LocalCluster.down(folder.path);
        spec.commandLine().getOut().println("Nodes stopped: " + stopped + ". The data is kept in " + folder.path);
    }
}
