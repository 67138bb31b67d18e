package halyard.relay;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.GatewayNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RouteTest {
    private static final RelaySettings NORTH_SOUTH = RelaySettings.between(NORTH, SOUTH, port(99));

    @Test
    void aLinkServesOnlyTheRoutesBetweenItsTwoSites() {
        Venue venue = venueWith(Map.of(
                NORTH, Map.of(port(21), port(51), port(30), port(52)),
                SOUTH, Map.of(port(10), port(53)),
                WEST, Map.of(port(20), port(54))));

        assertThat(Route.across(venue, NORTH_SOUTH))
                .containsExactly(new Route(NORTH, port(51), port(21)), new Route(SOUTH, port(53), port(10)));
    }

    @Test
    void aRouteToNoNodeIsRefused() {
        Venue venue = venueWith(Map.of(NORTH, Map.of(port(22), port(51))));

        assertThatThrownBy(() -> Route.across(venue, NORTH_SOUTH)).hasMessageContaining("127.0.0.1:22");
    }

    private static Venue venueWith(Map<Site, Map<Address, Address>> routes) {
        var engines = List.of(
                new EngineNode("south-engine", SOUTH, port(20), List.of(0, 1)),
                new EngineNode("west-engine", WEST, port(30), List.of(0, 1)));
        var gateways = List.of(new GatewayNode("north-gateway", NORTH, port(10)));
        return new Venue(1, 2, engines, gateways, List.of(), List.of(), routes, Tuning.DEFAULT);
    }

    private static Address port(int port) {
        return new Address("127.0.0.1", port);
    }
}
