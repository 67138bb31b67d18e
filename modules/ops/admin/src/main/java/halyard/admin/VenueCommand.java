package halyard.admin;

import halyard.venue.DirectoryPlan;
import halyard.venue.VenueFile;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "venue",
        description = "Gives a running venue the firms, accounts, keys and instruments of a venue file.",
        synopsisSubcommandLabel = "VERB",
        subcommands = VenueCommand.Apply.class)
public final class VenueCommand {
    @Command(
            name = "apply",
            description = "Makes the firms' accounts and keys just those of the file, and lists its new instruments.")
    static final class Apply implements Runnable {
        @Parameters(paramLabel = "FILE", description = "A venue file, with an operator's credentials beside it.")
        Path file = Path.of("");

        @Option(names = "--dry-run", description = "Only shows what would change.")
        boolean dryRun;

        @Option(names = "--restore-keys", description = "Also gives back keys that an earlier file left out.")
        boolean restoresKeys;

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            var effects = new Effects();
            var operator = new DirectoryOperator(VenueFile.read(file), effects);
            effects.run(
                    () -> show(
                            dryRun
                                    ? operator.rehearse(restoresKeys)
                                    : operator.apply(restoresKeys, () -> VenueFile.read(file))),
                    "it is safe to run again");
        }

        private void show(DirectoryPlan plan) {
            PrintWriter out = spec.commandLine().getOut();
            List<List<String>> rows = plan.inWords().stream()
                    .map(text -> List.of(text.kind().replace('_', ' '), text.subject(), text.detail()))
                    .toList();
            if (rows.isEmpty()) {
                out.println("The directory says what the file does, at change "
                        + plan.result().number() + ".");
                return;
            }
            RulesCommand.print(out, rows);
            out.println(
                    dryRun
                            ? "Nothing was changed."
                            : "The directory is now at change " + plan.result().number() + ".");
        }
    }
}
