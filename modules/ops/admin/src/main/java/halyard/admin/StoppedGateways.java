package halyard.admin;

import halyard.orders.Site;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** The operator's word on which gateways are stopped, and so keep no pledge that an override must end first. */
public record StoppedGateways(List<String> names) {
    public static final StoppedGateways NONE = new StoppedGateways(List.of());

    static final String OPTION_HELP =
            "Gateways that are stopped, or a site for all of its. Needed only when asked for.";

    /** Each word is a gateway's name, or else a site. Throws {@link ClusterException} for any other. */
    public static StoppedGateways of(Collection<String> words, Venue venue) {
        return new StoppedGateways(
                words.stream().flatMap(word -> namesFor(word, venue).stream()).toList());
    }

    StoppedGateways andAllOutside(Site site, Venue venue) {
        return new StoppedGateways(namesOf(venue, gateway -> gateway.site() != site || names.contains(gateway.name())));
    }

    private static List<String> namesFor(String word, Venue venue) {
        List<String> names = namesOf(venue, gateway -> gateway.name().equals(word));
        if (names.isEmpty()) {
            names = namesOf(venue, gateway -> gateway.site().toString().equals(word));
        }
        if (names.isEmpty()) {
            throw new ClusterException(
                    "nothing was changed; --stopped takes a gateway of the venue file, or a site that has one, and not '"
                            + word + "'");
        }
        return names;
    }

    private static List<String> namesOf(Venue venue, Predicate<GatewayNode> isWanted) {
        return venue.gateways().stream().filter(isWanted).map(GatewayNode::name).toList();
    }
}
