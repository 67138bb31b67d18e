package halyard.labcommands;

import halyard.node.NodeCommand;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.relay.RelayProcess;
import halyard.runtime.Cores;
import halyard.testbed.ClusterPaths;
import halyard.testbed.OwnerWatch;
import halyard.testbed.SiteLink;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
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
        Set<String> western = new HashSet<>();
        for (SiteLink link : ClusterPaths.beside(venueFile).readLinks()) {
            runners.put(link.name(), new Runner(NodeKind.LINK, () -> RelayProcess.run(venue, link.relaySettings())));
            if (link.first() == Site.WEST || link.second() == Site.WEST) {
                western.add(link.name());
            }
        }
        if (!western.isEmpty()) {
            venue.engines().stream().filter(node -> node.site() == Site.WEST).forEach(node -> western.add(node.name()));
            venue.clientNodes().stream()
                    .filter(node -> node.site() == Site.WEST)
                    .forEach(node -> western.add(node.name()));
            // Where relays stand in for the distance, all share the machine, and no ack waits for West.
            runners.replaceAll((name, runner) ->
                    after(western.contains(name) ? Cores::putProcessAside : Cores::shareMachine, runner));
        }
        return runners;
    }

    private static Runner after(Runnable choiceOfCores, Runner runner) {
        return new Runner(runner.kind(), () -> {
            choiceOfCores.run();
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
