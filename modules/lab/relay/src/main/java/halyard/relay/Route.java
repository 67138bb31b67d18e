package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** Connections made in the site {@code from} to {@code entrance} come out at {@code target}, in the other site. */
public record Route(Site from, Address entrance, Address target) {
    /** The venue's routes that cross a link, in both directions. */
    static List<Route> across(Venue venue, RelaySettings link) {
        List<Route> routes = new ArrayList<>();
        for (Site from : List.of(link.first(), link.second())) {
            venue.routes().getOrDefault(from, Map.of()).forEach((target, entrance) -> {
                if (siteOf(venue, target) == link.opposite(from)) {
                    routes.add(new Route(from, entrance, target));
                }
            });
        }
        routes.sort(Comparator.comparing(Route::from)
                .thenComparingInt(route -> route.target().port()));
        return routes;
    }

    private static Site siteOf(Venue venue, Address address) {
        for (EngineNode engine : venue.engines()) {
            if (engine.shards().stream().map(engine::addressOf).anyMatch(address::equals)) {
                return engine.site();
            }
        }
        for (GatewayNode gateway : venue.gateways()) {
            if (gateway.address().equals(address)) {
                return gateway.site();
            }
        }
        throw new IllegalArgumentException("the venue has a route to " + address + ", where no node listens");
    }
}
