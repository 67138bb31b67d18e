package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.node.Machine;
import halyard.orders.Site;
import halyard.runtime.FileDisk;
import halyard.venue.Authority;
import halyard.venue.Firm;
import halyard.venue.NewVenue;
import halyard.venue.Service;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;

/** The folder that holds a local cluster's configuration, keys, data and logs. */
public final class ClusterFolder {
    private final ClusterPaths paths;
    private volatile Venue venue;

    /** Opens a cluster that exists, or throws {@link ClusterException}. */
    public ClusterFolder(Path path) {
        paths = new ClusterPaths(path);
        paths.requireCluster();
        venue = VenueFile.read(paths.venueFile());
    }

    /** Opens the cluster in a folder, first making it to the plan if there is none. */
    public static ClusterFolder openOrCreate(Path path, ClusterPlan plan) {
        ClusterPaths paths = new ClusterPaths(path);
        if (!paths.holdsCluster()) {
            create(paths, plan);
        }
        addMissingCredentials(paths);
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
                        + "/ (the operator's key is in " + paths.secrets().operatorKey() + ")")
                .orElse("There is no console: no gateway in the venue file has a 'monitor' address.");
    }

    /** The secret that logs on as this firm. */
    public String keyOf(Firm firm) {
        Properties keys = new Properties();
        try (Reader reader = Files.newBufferedReader(paths.secrets().firmKeys())) {
            keys.load(reader);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the firms' keys", e);
        }
        String key = keys.getProperty(firm.name());
        if (key == null) {
            throw new ClusterException(paths.secrets().firmKeys() + " has no key for " + firm.name());
        }
        return key;
    }

    void readVenueAgain() {
        venue = VenueFile.read(paths.venueFile());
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
        NewVenue made = DefaultVenue.create(ports, plan.gateways(), machine);
        // Checked before anything is written, so that the same folder can be tried with other ports.
        Node.all(made.venue(), links).forEach(node -> node.requireFreePorts("choose another --base-port"));
        try {
            FileDisk.createFolders(paths.root());
        } catch (IOException e) {
            throw new UncheckedIOException("can't make the cluster's folder", e);
        }
        paths.locked(() -> {
            if (!paths.holdsCluster()) {
                Json.write(paths.linksFile(), links);
                made.writeTo(paths.secrets());
            }
        });
    }

    /** For a node that was added to the venue file, and for a folder from before there were credentials. */
    private static void addMissingCredentials(ClusterPaths paths) {
        paths.locked(() -> {
            Venue venue = VenueFile.read(paths.venueFile());
            var processes = new NodeProcesses(paths);
            if (venue.credentials().isEmpty()
                    && processes.recordedNames().stream()
                            .anyMatch(name -> processes.running(name).isPresent())) {
                throw new ClusterException(
                        "the nodes in " + paths.root() + " run without credentials; run 'halyard down' first");
            }
            List<String> lacking = Authority.lacking(venue);
            if (!lacking.isEmpty()) {
                Authority.renew(paths.venueFile(), lacking);
            }
        });
    }
}
