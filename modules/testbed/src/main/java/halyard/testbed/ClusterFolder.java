package halyard.testbed;

import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.Service;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;

/** The folder that holds a local cluster's configuration, keys, data and logs. */
public final class ClusterFolder {
    private final ClusterPaths paths;
    private final Venue venue;

    /** Opens a cluster that exists, or throws {@link ClusterException}. */
    public ClusterFolder(Path path) {
        paths = new ClusterPaths(path);
        paths.requireCluster();
        venue = VenueFile.read(paths.venueFile());
    }

    /** The default of {@code --dir}. */
    public static Path defaultPath() {
        return runFolder().resolve("cluster");
    }

    /** Where clusters go by default: run/ in the checkout, or in the working directory for an installed copy. */
    public static Path runFolder() {
        return Path.of(System.getProperty("halyard.root", ""), "run");
    }

    /** Opens the cluster in a folder, first making it to the plan if there is none. */
    public static ClusterFolder openOrCreate(Path path, ClusterPlan plan) {
        ClusterPaths paths = new ClusterPaths(path);
        if (!paths.holdsCluster()) {
            create(paths, plan);
        }
        ClusterFolder folder = new ClusterFolder(path);
        plan.requireFits(folder);
        return folder;
    }

    public Path path() {
        return paths.root();
    }

    public Venue venue() {
        return venue;
    }

    /** Where a browser finds the console, and the key that it asks for. It names South, which the demo never kills. */
    public String describeConsole() {
        return venue.gateways().stream()
                .filter(gateway -> gateway.services().containsKey(Service.MONITOR))
                .min(Comparator.comparing(gateway -> gateway.site() != Site.SOUTH))
                .map(gateway -> "Console: http://" + gateway.services().get(Service.MONITOR)
                        + "/ (the operator's key is in " + paths.operatorKeyFile() + ")")
                .orElse("There is no console: no gateway in the venue file has a 'monitor' address.");
    }

    /** The secret that logs on as this firm. */
    public String keyOf(Firm firm) {
        Properties keys = new Properties();
        try (Reader reader = Files.newBufferedReader(paths.keysFile())) {
            keys.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the firms' keys", e);
        }
        String key = keys.getProperty(firm.name());
        if (key == null) {
            throw new ClusterException(paths.keysFile() + " has no key for " + firm.name());
        }
        return key;
    }

    ClusterPaths paths() {
        return paths;
    }

    List<SiteLink> links() {
        return paths.readLinks();
    }

    private static void create(ClusterPaths paths, ClusterPlan plan) {
        Machine machine = Machine.here();
        Ports ports = plan.ports(machine);
        List<SiteLink> links = plan.links(ports);
        DefaultVenue made = DefaultVenue.create(ports, machine);
        // Checked before anything is written, so that the same folder can be tried with other ports.
        Node.all(made.venue(), links).forEach(node -> node.requireFreePorts("choose another --base-port"));
        try {
            Files.createDirectories(paths.root());
        } catch (IOException e) {
            throw new UncheckedIOException("can't make the cluster's folder", e);
        }
        paths.locked(() -> {
            if (!paths.holdsCluster()) {
                writeSecret(
                        paths.keysFile(),
                        made.keysByFirm().entrySet().stream()
                                .map(key -> key.getKey() + "=" + key.getValue())
                                .toList());
                writeSecret(paths.operatorKeyFile(), List.of(made.operatorKey()));
                Json.write(paths.linksFile(), links);
                // Last, because it is what makes the folder a cluster.
                VenueFile.write(made.venue(), paths.venueFile());
            }
        });
    }

    private static void writeSecret(Path file, List<String> lines) {
        if (Files.exists(file)) {
            throw new ClusterException(file + " is there without its venue file; restore that, or use another --dir");
        }
        try {
            Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.write(file, lines);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
