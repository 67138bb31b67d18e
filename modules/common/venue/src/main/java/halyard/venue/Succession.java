package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The change to a venue file that gives some sites' nodes to new machines: their hosts, credentials and tenancies.
 *
 * @param only the nodes to replace, or none for all of those sites'
 * @param hosts the new host for each old one. A node on any other keeps its addresses.
 */
public record Succession(Set<Site> sites, List<String> only, Map<String, String> hosts) {
    /** The engines first. Throws {@link IllegalArgumentException} for a node or host that is not among them. */
    public List<String> nodesIn(Venue venue) {
        List<String> inSites = Stream.concat(
                        venue.engines().stream()
                                .filter(node -> sites.contains(node.site()))
                                .map(EngineNode::name),
                        venue.clientNodes().stream()
                                .filter(node -> sites.contains(node.site()))
                                .map(ClientNode::name))
                .toList();
        for (String name : only) {
            if (!inSites.contains(name)) {
                throw new IllegalArgumentException(
                        "there is no node named '" + name + "' there; there are " + String.join(", ", inSites));
            }
        }
        List<String> nodes = inSites.stream()
                .filter(name -> only.isEmpty() || only.contains(name))
                .toList();
        List<String> known = nodes.stream()
                .flatMap(name -> Credentials.addressesOf(venue, name).stream())
                .map(Address::host)
                .distinct()
                .toList();
        for (String host : hosts.keySet()) {
            if (!known.contains(host.toLowerCase(Locale.ROOT))) {
                throw new IllegalArgumentException(
                        "no node to be replaced is on " + host + "; they are on " + String.join(", ", known));
            }
        }
        return nodes;
    }

    public List<EngineNode> enginesIn(Venue venue) {
        List<String> nodes = nodesIn(venue);
        return venue.engines().stream()
                .filter(node -> nodes.contains(node.name()))
                .toList();
    }

    /**
     * Writes all of it or none, and returns the venue as it then is.
     *
     * @param check may refuse the venue as it is now, by throwing. No other command changes the file meanwhile.
     */
    public Venue applyTo(Path venueFile, Consumer<Venue> check) {
        VenueEdit.apply(venueFile, edit -> {
            Venue before = edit.venue();
            List<String> nodes = nodesIn(before);
            edit.moveHosts(nodes, hosts);
            for (EngineNode engine : enginesIn(before)) {
                edit.setTenancy(engine.name(), highestTenancy(before, engine.site()) + 1);
            }
            check.accept(before);
            Authority.renew(edit, VenueFolder.beside(venueFile), nodes);
        });
        return VenueFile.read(venueFile);
    }

    /** Of the whole site, since its shards may have moved between its engines. */
    private static int highestTenancy(Venue venue, Site site) {
        return venue.engines().stream()
                .filter(node -> node.site() == site)
                .mapToInt(EngineNode::tenancy)
                .max()
                .orElseThrow();
    }
}
