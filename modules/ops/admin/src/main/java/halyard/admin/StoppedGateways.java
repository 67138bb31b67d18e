package halyard.admin;

import halyard.orders.Site;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** The operator's word on which gateways are stopped, and so keep no pledge that an override must end first. */
public record StoppedGateways(List<String> names) {
    public static final StoppedGateways NONE = new StoppedGateways(List.of());

    static final String OPTION_HELP =
            "Gateways that are stopped, or a site for all that it has had. Needed only when asked for.";

    /** Each word is a gateway's name, or else a site. Throws {@link ClusterException} for any other. */
    public static StoppedGateways of(Collection<String> words, Venue venue) {
        return new StoppedGateways(
                words.stream().flatMap(word -> namesFor(word, venue).stream()).toList());
    }

    boolean covers(String gateway, Site itsSite) {
        return names.contains(gateway) || names.contains(GatewayNode.anyIn(itsSite));
    }

    StoppedGateways andAllOutside(Site site, Venue venue) {
        Stream<String> others =
                Arrays.stream(Site.values()).filter(other -> other != site).flatMap(other -> allIn(other, venue));
        return new StoppedGateways(Stream.concat(names.stream(), others).toList());
    }

    private static List<String> namesFor(String word, Venue venue) {
        if (venue.gateways().stream().anyMatch(gateway -> gateway.name().equals(word))) {
            return List.of(word);
        }
        return Arrays.stream(Site.values())
                .filter(site -> site.toString().equals(word))
                .findAny()
                .map(site -> allIn(site, venue).toList())
                .orElseThrow(() -> new ClusterException(
                        "nothing was changed; --stopped takes a gateway of the venue file, or a site, and not '" + word
                                + "'. For a gateway that has left the file, name its site"));
    }

    private static Stream<String> allIn(Site site, Venue venue) {
        return Stream.concat(GatewayNode.namesIn(site, venue).stream(), Stream.of(GatewayNode.anyIn(site)));
    }
}
