package halyard.admin.journal;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.Command;

@Command(
        name = "journal",
        description = "Reads replicas' folders, running or stopped, and changes nothing in them.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            JournalVerifyCommand.class,
            JournalCompareCommand.class,
            JournalBookCommand.class,
            JournalTraceCommand.class,
            JournalTradesCommand.class,
            JournalControlsCommand.class,
            JournalBackupCommand.class,
            JournalRestoreCommand.class,
        })
public final class JournalCommand {
    /** Bypasses {@code System.out}, which would hide a full disk or a closed pipe. */
    public Writer out = new OutputStreamWriter(new FileOutputStream(FileDescriptor.out), StandardCharsets.UTF_8);
}
