package halyard.labcommands;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.FlowWriter;
import halyard.flow.Profile;
import halyard.flow.ProfileName;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "flow", description = "Prints a load profile as an order-flow file.")
public final class FlowCommand implements Runnable {
    @Option(names = "--profile", required = true, paramLabel = "NAME", description = ProfileName.ALL + ".")
    String name = "";

    @Mixin
    ProfileOptions options = new ProfileOptions();

    @Override
    public void run() {
        Profile profile = options.profile(name);
        // System.out would hide a full disk or a closed pipe.
        try (FlowSource source = profile.source();
                var writer = new FlowWriter(new FileOutputStream(FileDescriptor.out), profile.scope())) {
            for (var row = new FlowRow(); source.next(row); ) {
                writer.write(row);
            }
        }
    }
}
