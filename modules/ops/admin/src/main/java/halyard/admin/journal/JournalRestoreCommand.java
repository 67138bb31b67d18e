package halyard.admin.journal;

import halyard.inspect.DamageException;
import halyard.inspect.Restore;
import halyard.inspect.Verifier;
import halyard.orders.Site;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "restore",
        description = "Makes a verified data folder from a backup and the earlier ones that it depends on.")
final class JournalRestoreCommand implements Callable<Integer> {
    static final class Outcome {
        @Option(names = "--to", paramLabel = "NEW", description = "The folder to make, or an empty one.")
        @Nullable
        Path target;

        @Option(names = "--verify-only", description = "Reads all that a restore would, and copies nothing.")
        boolean verifyOnly;
    }

    @Parameters(paramLabel = "BACKUP", description = "The backup to restore.")
    Path latest = Path.of("");

    @Option(
            names = "--with",
            paramLabel = "D",
            description = "An earlier backup, or a folder of them, if not beside it.")
    List<Path> elsewhere = new ArrayList<>();

    @Option(names = "--as", paramLabel = "SITE", description = "The site that the folder is for. Default: the backup's")
    @Nullable
    Site site;

    @ArgGroup(multiplicity = "1")
    Outcome outcome = new Outcome();

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        PrintWriter err = spec.commandLine().getErr();
        Path target = outcome.target;
        if (target == null && site != null) {
            throw new ParameterException(spec.commandLine(), "--as needs --to, since --verify-only makes no folder");
        }
        try {
            var restore = new Restore(latest, elsewhere);
            for (Verifier.Report report :
                    target == null ? restore.verify() : restore.into(target, site, err::println)) {
                out.println(report.replica() + ": verified, through " + report.end());
            }
        } catch (DamageException e) {
            err.println("halyard: " + e.getMessage());
            return JournalSubcommand.UNSOUND;
        }
        out.println(
                target == null
                        ? "The backup can be restored."
                        : "The data folder" + (site == null ? "" : " for " + site) + " is " + target + ".");
        return ExitCode.OK;
    }
}
