package halyard.testbed;

import halyard.admin.LocalFolder;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;

/** Where things are in a cluster's folder. */
public record ClusterPaths(Path root) {
    public ClusterPaths {
        root = root.toAbsolutePath().normalize();
    }

    /** A node that is started by hand finds its data and its link's settings beside its venue file. */
    public static ClusterPaths beside(Path venueFile) {
        return new ClusterPaths(
                Objects.requireNonNull(venueFile.toAbsolutePath().getParent()));
    }

    public Path data(String node) {
        return secrets().data(node);
    }

    /** Empty where real networks join the sites. */
    public List<SiteLink> readLinks() {
        return Files.exists(linksFile()) ? List.of(Json.read(linksFile(), SiteLink[].class)) : List.of();
    }

    public boolean holdsCluster() {
        return Files.exists(venueFile());
    }

    void requireCluster() {
        LocalFolder.requireVenueFile(root);
    }

    Path venueFile() {
        return secrets().venueFile();
    }

    VenueFolder secrets() {
        return new VenueFolder(root);
    }

    Path linksFile() {
        return root.resolve("links.json");
    }

    Path faultsFile() {
        return root.resolve("faults.json");
    }

    Path returnFile() {
        return root.resolve("last-return");
    }

    Path pids() {
        return root.resolve("pids");
    }

    Path logs() {
        return root.resolve("logs");
    }

    public Path log(String node) {
        return logs().resolve(node + ".log");
    }

    /** Runs a change while no other command is changing this cluster. */
    void locked(Runnable change) {
        // A file lock belongs to the whole process, so its threads must take turns first.
        synchronized (ClusterPaths.class) {
            try (FileChannel file =
                    FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                file.lock();
                change.run();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
