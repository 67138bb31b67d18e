package halyard.cli;

import halyard.venue.Firm;
import halyard.venue.FirmKeys;
import java.nio.file.Path;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "key",
        description = "Lists, adds and revokes firms' keys, with no restart.",
        subcommands = {KeyCommand.ListKeys.class, KeyCommand.Add.class, KeyCommand.Revoke.class})
final class KeyCommand {
    private static final String FOLLOW_UP = " Each gateway obeys within a second of getting the changed venue file.";

    @Command(name = "list", description = "Shows the digest of each firm's keys.")
    static final class ListKeys implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            for (Firm firm : source.read().firms()) {
                firm.keyDigests().forEach(digest -> spec.commandLine().getOut().println(firm.name() + " " + digest));
            }
        }
    }

    @Command(name = "add", description = "Makes one more key for a firm.")
    static final class Add implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Parameters(paramLabel = "FIRM", description = "The firm's name.")
        String firm = "";

        @Option(names = "--out", paramLabel = "K", required = true, description = "A new private file for the key.")
        Path keyFile = Path.of("");

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            String digest = FirmKeys.add(source.path(), firm, keyFile);
            spec.commandLine().getOut().println("Wrote " + keyFile + ", with the digest " + digest + "." + FOLLOW_UP);
        }
    }

    @Command(name = "revoke", description = "Revokes a key, and ends the sessions that logged on with it.")
    static final class Revoke implements Runnable {
        @ArgGroup
        VenueOption source = new VenueOption();

        @Parameters(index = "0", paramLabel = "FIRM", description = "The firm's name.")
        String firm = "";

        @Parameters(index = "1", paramLabel = "DIGEST", description = "The first 8 or more digits of the key's digest.")
        String digest = "";

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            FirmKeys.revoke(source.path(), firm, digest);
            spec.commandLine().getOut().println("Revoked." + FOLLOW_UP);
        }
    }
}
