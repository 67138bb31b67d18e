package halyard.cli;

import halyard.testbed.ClusterFolder;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a venue by its local cluster's folder or by its file. Use it as an exclusive picocli group. */
final class VenueOption {
    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder.")
    Path folder = ClusterFolder.defaultPath();

    @Option(names = "--venue", paramLabel = "F", description = "A venue file.")
    @Nullable
    Path file;

    Path path() {
        return file == null ? new VenueFolder(new ClusterFolder(folder).path()).venueFile() : file;
    }

    Venue read() {
        return file == null ? new ClusterFolder(folder).venue() : VenueFile.read(file);
    }
}
