package halyard.admin;

import halyard.orders.Site;
import halyard.venue.Succession;
import halyard.venue.Venue;
import halyard.venue.VenueFolder;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "site",
        description = "Gives a site's place in the venue to new machines.",
        synopsisSubcommandLabel = "VERB",
        subcommands = SiteCommand.Replace.class)
public final class SiteCommand {
    @Command(
            name = "replace",
            description =
                    "Writes a site's new hosts, credentials and tenancy, which keep the old machines out for good.",
            sortOptions = false)
    static final class Replace implements Runnable {
        @Parameters(paramLabel = "SITE", arity = "1..3", description = "The site. Several need --lost.")
        List<Site> named = new ArrayList<>();

        @Option(names = "--venue", paramLabel = "F", required = true, description = "The venue file, beside ca.key.")
        Path file = Path.of("");

        @Option(
                names = "--host",
                paramLabel = "OLD=NEW",
                split = ",",
                description = "Moves the site's nodes from one host to another. Others keep their addresses.")
        List<String> moves = new ArrayList<>();

        @Option(names = "--only", paramLabel = "NODE", split = ",", description = "Replaces just these of its nodes.")
        List<String> only = new ArrayList<>();

        @Option(names = "--lost", description = "Says that all of these sites are lost, before 'halyard recover'.")
        boolean areLost;

        @Spec
        CommandSpec spec = CommandSpec.create();

        @Override
        public void run() {
            Set<Site> sites = EnumSet.copyOf(named);
            if (areLost != sites.size() > 1) {
                throw new ParameterException(
                        spec.commandLine(),
                        areLost
                                ? "--lost is for two or three sites; leave it out for one"
                                : "replace one site at a time, or add --lost if their disks are gone for good");
            }
            var succession = new Succession(sites, only, hosts());
            PrintWriter out = spec.commandLine().getOut();
            Venue after = SiteReplacement.carryOut(succession, file, led -> out.println(HandoverCommand.describe(led)));

            List<String> nodes = new Succession(sites, only, Map.of()).nodesIn(after);
            nodes.forEach(
                    name -> out.println("Wrote " + VenueFolder.beside(file).credentialsOf(name) + "."));
            after.engines().stream()
                    .filter(engine -> nodes.contains(engine.name()))
                    .forEach(engine -> out.println(
                            engine.name() + " has tenancy " + engine.tenancy() + ", at " + engine.address() + "."));
            out.println("Copy " + file + " to every node that stays, and then start the new ones.");
        }

        private Map<String, String> hosts() {
            var hosts = new HashMap<String, String>();
            for (String move : moves) {
                String[] sides = move.toLowerCase(Locale.ROOT).split("=", -1);
                if (sides.length != 2 || !isHost(sides[0]) || !isHost(sides[1])) {
                    throw new ParameterException(
                            spec.commandLine(), "give --host OLD=NEW, without ports, and not '" + move + "'");
                }
                if (hosts.put(sides[0], sides[1]) != null) {
                    throw new ParameterException(spec.commandLine(), "--host moves " + sides[0] + " twice");
                }
            }
            return hosts;
        }

        private static boolean isHost(String text) {
            return text.matches("[a-z0-9._-]+|\\[[0-9a-f:.]+]");
        }
    }
}
