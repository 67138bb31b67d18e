package halyard.admin;

import halyard.venue.AccessKeys;
import halyard.venue.Credentials;
import halyard.venue.Firm;
import halyard.venue.Venue;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "key",
        description = "Lists, adds and revokes firms' and operators' keys, with no restart.",
        subcommands = {KeyCommand.ListKeys.class, KeyCommand.Add.class, KeyCommand.Revoke.class})
public final class KeyCommand {
    private static final String HOLDER = "A firm's name, or 'operator' for the console and the metrics.";
    private static final String FOLLOW_UP = " Each node obeys within a second of getting the changed venue file.";

    @Command(name = "list", description = "Shows the digest of each key.")
    static final class ListKeys implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            PrintWriter out = spec.commandLine().getOut();
            Venue venue = source.read();
            venue.operatorKeyDigests().forEach(digest -> out.println(Credentials.OPERATOR + " " + digest));
            for (Firm firm : venue.firms()) {
                firm.keyDigests().forEach(digest -> out.println(firm.name() + " " + digest));
            }
        }
    }

    @Command(name = "add", description = "Makes one more key for a firm or the operators.")
    static final class Add implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Parameters(paramLabel = "HOLDER", description = HOLDER)
        String holder = "";

        @Option(names = "--out", paramLabel = "K", required = true, description = "A new private file for the key.")
        Path keyFile = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            String digest = AccessKeys.add(source.path(), holder, keyFile);
            spec.commandLine().getOut().println("Wrote " + keyFile + ", with the digest " + digest + "." + FOLLOW_UP);
        }
    }

    @Command(name = "revoke", description = "Revokes a key, and ends the sessions that logged on with it.")
    static final class Revoke implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Parameters(index = "0", paramLabel = "HOLDER", description = HOLDER)
        String holder = "";

        @Parameters(index = "1", paramLabel = "DIGEST", description = "The first 8 or more digits of the key's digest.")
        String digest = "";

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            AccessKeys.revoke(source.path(), holder, digest);
            spec.commandLine().getOut().println("Revoked." + FOLLOW_UP);
        }
    }
}
