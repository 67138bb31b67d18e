package halyard.labcommands;

import halyard.node.NodeCommand;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.relay.RelayProcess;
import halyard.runtime.Cores;
import halyard.testbed.ClusterPaths;
import halyard.testbed.OwnerWatch;
import halyard.testbed.ReturnWatch;
import halyard.testbed.SiteLink;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Adds what only a local cluster has: relays between its sites, and an owner that its nodes don't outlive. */
@Command(name = "node", description = "Runs one engine, gateway, feed node or link relay until it is stopped.")
public final class LocalNodeCommand extends NodeCommand {
    @Option(names = "--exit-with", paramLabel = "PID", hidden = true)
    @Nullable
    Long owner;

    @Override
    protected Map<String, Runner> runnersByName(Path venueFile, VenueWatch watch) {
        Map<String, Runner> runners = super.runnersByName(venueFile, watch);
        Venue venue = watch.current();
        Map<String, Site> sites = new HashMap<>();
        ClusterPaths paths = ClusterPaths.beside(venueFile);
        for (SiteLink link : paths.readLinks()) {
            runners.put(link.name(), new Runner(NodeKind.LINK, () -> RelayProcess.run(venue, link.relaySettings())));
            if (link.first() == Site.WEST || link.second() == Site.WEST) {
                sites.put(link.name(), Site.WEST);
            }
        }
        // Where relays stand in for the distance, all share the machine.
        if (!sites.isEmpty()) {
            venue.engines().forEach(node -> sites.put(node.name(), node.site()));
            venue.clientNodes().forEach(node -> sites.put(node.name(), node.site()));
            sites.forEach(
                    (name, site) -> runners.computeIfPresent(name, (same, runner) -> onCoresOf(site, paths, runner)));
        }
        return runners;
    }

    private static Runner onCoresOf(Site site, ClusterPaths paths, Runner runner) {
        return new Runner(runner.kind(), () -> {
            if (site == Site.WEST) {
                Cores.putProcessAside(); // No ack waits for West.
            } else {
                Cores.shareMachine(site.ordinal());
                ReturnWatch.follow(paths);
            }
            runner.process().run();
        });
    }

    @Override
    public void run() {
        if (owner != null) {
            OwnerWatch.exitAfter(owner);
        }
        super.run();
    }
}
