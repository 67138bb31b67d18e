package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A process that serves only market data. It speaks the binary protocol at {@code address}.
 *
 * @param relay where other feed nodes may follow it
 * @param follows the name of the feed node that it follows, or null for its site's replicas
 */
public record FeedNode(
        String name,
        Site site,
        Address address,
        Map<Service, Address> services,
        @Nullable Address relay,
        @Nullable String follows)
        implements ClientNode {
    /** It takes up to four ports. A site's first follows the replicas, and the others follow that one. */
    public static FeedNode onPortsFrom(Address address, Site site, int number) {
        var services = new EnumMap<>(Map.of(Service.HTTP, address.plusPorts(1), Service.MONITOR, address.plusPorts(2)));
        return new FeedNode(
                site + "-feed-" + number,
                site,
                address,
                services,
                number == 1 ? address.plusPorts(3) : null,
                number == 1 ? null : site + "-feed-1");
    }
}
