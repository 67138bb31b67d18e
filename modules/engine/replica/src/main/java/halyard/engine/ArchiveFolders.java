package halyard.engine;

import halyard.history.Archive;
import halyard.venue.EngineNode;
import halyard.venue.Venue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;

/** Gives each of a node's replicas a folder of its own in the archive that the venue file names. */
final class ArchiveFolders {
    private ArchiveFolders() {}

    static void place(Venue venue, EngineNode node, Path dataDir) throws IOException {
        Path archive = node.archive();
        if (archive == null) {
            return;
        }
        for (int shard : node.shards()) {
            Archive.place(dataDir.resolve("shard-" + shard).resolve("history"), folderOf(archive, venue, node, shard));
        }
    }

    /** Whether any of the node's replicas has archived events, whatever became of its data folder. */
    static boolean showUse(Venue venue, EngineNode node) {
        Path archive = node.archive();
        return archive != null
                && node.shards().stream().anyMatch(shard -> Archive.showsFiles(folderOf(archive, venue, node, shard)));
    }

    private static Path folderOf(Path archive, Venue venue, EngineNode node, int shard) {
        return archive.resolve(HexFormat.of().toHexDigits(venue.id()) + "-" + node.site())
                .resolve("shard-" + shard);
    }
}
