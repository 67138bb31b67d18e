package halyard.admin.journal;

import halyard.inspect.Backup;
import halyard.inspect.Manifest;
import halyard.inspect.Replica;
import halyard.inspect.Replicas;
import halyard.inspect.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "backup", description = "Copies one site's replicas into a new data folder, and verifies the copy.")
final class JournalBackupCommand extends JournalSubcommand {
    @Option(names = "--to", paramLabel = "NEW", required = true, description = "The folder to make.")
    Path target = Path.of("");

    @Option(
            names = "--after",
            paramLabel = "BACKUP",
            description = "Leaves out what this earlier backup stands for. Its manifest.json.gz is enough.")
    @Nullable
    Path earlier;

    @Override
    boolean run() throws IOException {
        Replicas replicas = source.replicas();
        if (!replicas.unreadable().isEmpty()) {
            throw replicas.unreadable().get(0);
        }
        List<Replica> all = replicas.all();
        if (all.stream().map(Replica::site).distinct().count() > 1) {
            throw new IllegalArgumentException("a backup is of one site; choose it with --site");
        }
        if (all.stream().map(Replica::shard).distinct().count() < all.size()) {
            throw new IllegalArgumentException("a backup has one folder of each shard; give only one");
        }
        Path venueFile = source.findVenueFile()
                .orElseThrow(() -> new IllegalArgumentException("give the venue file with --venue: a backup holds it"));
        requireCurrent(all);
        List<Verifier.Report> reports =
                Backup.make(all, venueFile, target, earlier == null ? null : Manifest.read(earlier), source.asIs);
        for (Verifier.Report report : reports) {
            print(report.replica() + ": copied and verified, through " + report.end());
        }
        print("The backup is in " + target + ". It has " + all.size() + " of the venue's "
                + count(all.get(0).owner().shardCount(), "shard") + "."
                + (earlier == null ? "" : " Restoring it needs the earlier ones too."));
        return true;
    }
}
