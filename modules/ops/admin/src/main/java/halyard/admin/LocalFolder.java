package halyard.admin;

import halyard.venue.VenueFolder;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the local cluster that a command works on when it is given no venue file. */
public final class LocalFolder {
    private LocalFolder() {}

    /** The default of {@code --dir}. */
    public static Path defaultPath() {
        return runFolder().resolve("cluster");
    }

    /** Where clusters go by default: run/ in the checkout, or in the working directory for an installed copy. */
    public static Path runFolder() {
        return Path.of(System.getProperty("halyard.root", ""), "run");
    }

    /** Throws {@link ClusterException} if the folder holds no cluster. */
    public static Path requireVenueFile(Path folder) {
        Path root = folder.toAbsolutePath().normalize();
        Path file = new VenueFolder(root).venueFile();
        if (!Files.exists(file)) {
            throw new ClusterException("there is no cluster in " + root + "; 'halyard up' makes one");
        }
        return file;
    }
}
