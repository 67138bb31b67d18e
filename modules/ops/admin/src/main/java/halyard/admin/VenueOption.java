package halyard.admin;

import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a venue by its local cluster's folder or by its file. Use it as an exclusive picocli group. */
public final class VenueOption {
    @Option(names = "--dir", paramLabel = "D", description = "A local cluster's folder.")
    public Path folder = LocalFolder.defaultPath();

    @Option(names = "--venue", paramLabel = "F", description = "A venue file.")
    @Nullable
    public Path file;

    public Path path() {
        return file == null ? LocalFolder.requireVenueFile(folder) : file;
    }

    public Venue read() {
        return VenueFile.read(path());
    }
}
