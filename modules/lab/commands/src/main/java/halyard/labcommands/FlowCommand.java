package halyard.labcommands;

import halyard.flow.Course;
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
        var out = new FileOutputStream(FileDescriptor.out);
        try (FlowSource source = profile.source();
                var writer = profile.course() == Course.STOPS_AND_ICEBERGS
                        ? FlowWriter.withAllRules(out, profile.scope())
                        : new FlowWriter(out, profile.scope())) {
            for (var row = new FlowRow(); source.next(row); ) {
                writer.write(row);
            }
        }
    }
}
