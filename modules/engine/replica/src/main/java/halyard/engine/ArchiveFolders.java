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
        Path ofSite = archive.resolve(HexFormat.of().toHexDigits(venue.id()) + "-" + node.site());
        for (int shard : node.shards()) {
            Archive.place(dataDir.resolve("shard-" + shard).resolve("history"), ofSite.resolve("shard-" + shard));
        }
    }
}
