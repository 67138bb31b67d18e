package halyard.testbed;

import halyard.venue.Firm;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.Properties;

/** The folder that holds a local cluster's configuration, keys, data and logs. */
public final class ClusterFolder {
    private static final String VENUE_FILE = "venue.toml";
    private static final String KEYS_FILE = "keys.properties";

    private final Path path;
    private final Venue venue;

    /** Opens a cluster that exists, or throws {@link ClusterException}. */
    public ClusterFolder(Path path) {
        if (!exists(path)) {
            throw new ClusterException("there is no cluster in " + path + "; 'halyard up' makes one");
        }
        this.path = path.toAbsolutePath().normalize();
        this.venue = VenueFile.read(venueFile());
    }

    /** The default of {@code --dir}. */
    public static Path defaultPath() {
        return runFolder().resolve("cluster");
    }

    /** Where clusters go by default: run/ in the checkout, or in the working directory for an installed copy. */
    public static Path runFolder() {
        return Path.of(System.getProperty("halyard.root", ""), "run");
    }

    public static boolean exists(Path path) {
        return Files.exists(path.resolve(VENUE_FILE));
    }

    /** The venue file is written last, because it is what makes the folder a cluster. */
    static ClusterFolder create(Path path, Venue venue, Map<String, String> keysByFirm) throws IOException {
        Path keysFile = path.resolve(KEYS_FILE);
        Files.deleteIfExists(keysFile);
        Files.createFile(keysFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.write(
                keysFile,
                keysByFirm.entrySet().stream()
                        .map(key -> key.getKey() + "=" + key.getValue())
                        .toList());
        VenueFile.write(venue, path.resolve(VENUE_FILE));
        return new ClusterFolder(path);
    }

    public Path path() {
        return path;
    }

    public Venue venue() {
        return venue;
    }

    public Path venueFile() {
        return path.resolve(VENUE_FILE);
    }

    /** The secret that logs on as this firm. */
    public String keyOf(Firm firm) {
        Path file = path.resolve(KEYS_FILE);
        Properties keys = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            keys.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the firms' keys", e);
        }
        String key = keys.getProperty(firm.name());
        if (key == null) {
            throw new ClusterException(file + " has no key for " + firm.name());
        }
        return key;
    }
}
