package halyard.simulator;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.Geography;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Gives a site's engines' seats to new machines, while the former ones run on. There are no credentials here, so only the
 * replicas' tenancies keep those out.
 */
final class Seats {
    final List<SimulatedReplica> formerTenants = new ArrayList<>();

    private final SimulatedVenue venue;
    private final List<Venue> earlierFiles = new ArrayList<>();
    private boolean hasGeographyChanged;

    Seats(SimulatedVenue venue) {
        this.venue = venue;
    }

    /** Starts the new tenant on empty disks. Only it has the new file. */
    void replace(Site site) {
        earlierFiles.add(venue.venue);
        venue.venue = fileThatReplaces(site);
        startOnNewMachines(site);
    }

    /** The same without {@code site replace}, so with the same tenancy. Its name leads every other node there at once. */
    void startNamesake(Site site) {
        String host = site + "-namesake-" + formerTenants.size();
        venue.venue = venue.venue.withEngines(venue.venue.engines().stream()
                .map(node -> node.site() == site
                        ? node.asTenant(
                                node.tenancy(), new Address(host, node.address().port()))
                        : node)
                .toList());
        startOnNewMachines(site);
        venue.replicas.forEach(replica -> replica.engine.giveFile(venue.venue));
        venue.gateways.forEach(gateway -> gateway.setFile(venue.venue));
    }

    private void startOnNewMachines(Site site) {
        formerTenants.addAll(venue.replicasIn(site));
        venue.venue.engines().stream()
                .filter(node -> node.site() == site)
                .flatMap(node -> venue.newEngine(node).replicas.stream())
                .forEach(fresh -> venue.replicas.set(venue.replicas.indexOf(venue.replica(site, fresh.shard)), fresh));
        venue.replicasIn(site).forEach(SimulatedReplica::startIfDown);
    }

    Venue fileThatReplaces(Site site) {
        return venue.venue.withEngines(venue.venue.engines().stream()
                .map(node -> node.site() == site ? successorOf(node) : node)
                .toList());
    }

    /** In the latest file. A node takes it at its next start. */
    void makeFar(Site site) {
        venue.venue = venue.venue.withTuning(venue.venue.tuning().withGeography(new Geography(site)));
        hasGeographyChanged = true;
    }

    /** Nodes may then disagree on each shard's home. */
    boolean hasGeographyChanged() {
        return hasGeographyChanged;
    }

    /** The most out of date on which the site's present tenant can start. */
    Venue earliestFileOf(Site site) {
        return earlierFiles.stream()
                .filter(file -> file.tenancyOf(0, site) == venue.venue.tenancyOf(0, site))
                .findFirst()
                .orElse(venue.venue);
    }

    void giveLatestFileToAll() {
        venue.replicas.stream()
                .map(replica -> replica.engine)
                .filter(engine -> isOlder(engine.file(), venue.venue))
                .forEach(engine -> engine.giveFile(venue.venue));
        venue.gateways.forEach(gateway -> gateway.giveFile(venue.venue));
    }

    static boolean isOlder(Venue one, Venue than) {
        return Arrays.stream(Site.values()).anyMatch(site -> one.tenancyOf(0, site) < than.tenancyOf(0, site));
    }

    /** Leads a process's dials to the tenants that a file names. */
    static void redirect(FakeLoop process, Venue file) {
        process.setRedirect(address -> {
            for (EngineNode node : file.engines()) {
                int offset = address.port() - node.address().port();
                if (offset >= 0
                        && offset < node.shards().size()
                        && address.host().startsWith(node.site().toString())) {
                    return new Address(node.address().host(), address.port());
                }
            }
            return address;
        });
    }

    private static EngineNode successorOf(EngineNode node) {
        int tenancy = node.tenancy() + 1;
        return node.asTenant(
                tenancy, new Address(node.site() + "-" + tenancy, node.address().port()));
    }
}
