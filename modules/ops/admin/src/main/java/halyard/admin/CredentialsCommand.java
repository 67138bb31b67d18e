package halyard.admin;

import halyard.venue.Authority;
import halyard.venue.VenueFolder;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "credentials",
        description = "Makes credentials for a new or moved node, or an operator, and shuts out the old ones.")
public final class CredentialsCommand implements Runnable {
    @ArgGroup
    VenueOption source = new VenueOption();

    @Parameters(paramLabel = "NAME", arity = "1..*", description = "A node in the venue file, or operator[-name].")
    List<String> names = new ArrayList<>();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        Path file = source.path();
        List<String> members = names.stream().distinct().toList();
        Authority.renew(file, members);
        PrintWriter out = spec.commandLine().getOut();
        members.forEach(name -> out.println("Wrote " + VenueFolder.beside(file).credentialsOf(name) + "."));
        out.println("Copy " + file + " to every node. From then on it accepts only the new credentials.");
    }
}
