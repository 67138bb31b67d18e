package halyard.admin;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.HostPlan;
import halyard.venue.NewVenue;
import halyard.venue.VenueFile;
import halyard.venue.VenueFolder;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Writes a venue file and its keys for real machines.", sortOptions = false)
public final class InitCommand implements Runnable {
    private static final int HIGHEST_BASE_PORT = 60_000;

    @Option(names = "--dir", paramLabel = "D", required = true, description = "A folder for the new venue.")
    Path folder = Path.of("");

    @Option(
            names = "--engines",
            paramLabel = "SITE=HOST,...",
            required = true,
            description = "A site's engines, which share its shards. Give it for north, south and west.")
    List<String> engines = new ArrayList<>();

    @Option(
            names = "--gateways",
            paramLabel = "SITE=HOST,...",
            required = true,
            description = "A site's gateways. Name a host twice for two.")
    List<String> gateways = new ArrayList<>();

    @Option(names = "--feeds", paramLabel = "SITE=HOST,...", description = "A site's feed nodes. Default: none")
    List<String> feeds = new ArrayList<>();

    @Option(names = "--shards", paramLabel = "N", description = "Fixed for the venue's life. Default: 4")
    int shards = 4;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description =
                    "Shards listen from P, engines' monitors from P+900, gateways from P+1000, feed nodes from P+2000. Default: 7000")
    int basePort = 7000;

    @Option(
            names = "--journal",
            paramLabel = "PATH",
            description = "A folder on each engine's machine, on a device for its journal alone.")
    @Nullable
    Path journal;

    @Spec
    CommandSpec spec = CommandSpec.create();

    @Override
    public void run() {
        if (shards < 1 || shards > VenueFile.MAX_SHARDS) {
            throw new ParameterException(spec.commandLine(), "--shards must be from 1 to " + VenueFile.MAX_SHARDS);
        }
        if (basePort < 1 || basePort > HIGHEST_BASE_PORT) {
            throw new ParameterException(spec.commandLine(), "--base-port must be from 1 to " + HIGHEST_BASE_PORT);
        }
        if (journal != null && !journal.isAbsolute()) {
            throw new ParameterException(spec.commandLine(), "--journal must start with /");
        }
        NewVenue made = HostPlan.venueOf(shards, basePort, bySite(engines), bySite(gateways), bySite(feeds), journal);
        var files = new VenueFolder(folder);
        made.writeTo(files);

        PrintWriter out = spec.commandLine().getOut();
        out.println("Wrote " + files.venueFile() + ". Give each machine that file and its own nodes' credentials:");
        made.venue().engines().forEach(node -> out.println(row(node.name(), node.address())));
        made.venue().clientNodes().forEach(node -> out.println(row(node.name(), node.address())));
        out.println("A firm needs ca.pem and its key from keys.properties.");
        out.println("An operator needs venue.toml, credentials/operator.pem and, for the console, operator.key.");
        out.println("Keep ca.key off the nodes: it makes credentials for new machines.");
    }

    private static String row(String node, Address address) {
        return String.format(Locale.ROOT, "  %-24s credentials/%s.pem", address, node);
    }

    private Map<Site, List<String>> bySite(List<String> arguments) {
        Map<Site, List<String>> hosts = new EnumMap<>(Site.class);
        for (String argument : arguments) {
            String[] sides = argument.split("=", 2);
            if (sides.length < 2) {
                throw new ParameterException(spec.commandLine(), "give SITE=HOST,..., not '" + argument + "'");
            }
            List<String> inSite = hosts.computeIfAbsent(Site.named(sides[0].strip()), site -> new ArrayList<>());
            for (String host : sides[1].split(",", -1)) {
                if (host.isBlank() || host.matches("[^:]*:[0-9]+")) {
                    throw new ParameterException(
                            spec.commandLine(), "'" + argument + "' must list hosts without ports; see --base-port");
                }
                inSite.add(host.strip());
            }
        }
        return hosts;
    }
}
