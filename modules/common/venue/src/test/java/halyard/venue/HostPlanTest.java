package halyard.venue;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostPlanTest {
    private static final Map<Site, List<String>> ENGINES =
            Map.of(NORTH, List.of("a.test", "A.test"), SOUTH, List.of("192.0.2.1"), WEST, List.of("[2001:db8::1]"));

    @Test
    void shardsAreSpreadAndNodesOnOneHostGetPortsOfTheirOwn(@TempDir Path root) {
        var folder = new VenueFolder(root);
        HostPlan.venueOf(5, 7000, ENGINES, Map.of(NORTH, List.of("a.test", "a.test")))
                .writeTo(folder);
        Venue venue = VenueFile.read(folder.venueFile());

        assertThat(venue.engines())
                .map(engine -> engine.name() + " " + engine.address() + " " + engine.shards() + " " + engine.services())
                .containsExactly(
                        "north-engine-1 a.test:7000 [0, 1] {monitor=a.test:7900}",
                        "north-engine-2 a.test:7002 [2, 3, 4] {monitor=a.test:7901}",
                        "south-engine-1 192.0.2.1:7000 [0, 1, 2, 3, 4] {monitor=192.0.2.1:7900}",
                        "west-engine-1 [2001:db8::1]:7000 [0, 1, 2, 3, 4] {monitor=[2001:db8::1]:7900}");
        assertThat(venue.gateways().get(1).address()).isEqualTo(new Address("a.test", 8010));
        assertThat(venue.gateways().get(1).services().values())
                .map(Address::port)
                .containsExactly(8011, 8012, 8013);
        assertThat(venue.nodeNames())
                .allSatisfy(name -> assertThat(venue.credentials().ofNode(name)).isNotNull());
    }

    @Test
    void aPlanThatCannotWorkWritesNothing(@TempDir Path root) {
        assertThatThrownBy(() -> HostPlan.venueOf(1, 7000, ENGINES, ENGINES))
                .hasMessageContaining("north has 2 engines");
        assertThatThrownBy(() -> HostPlan.venueOf(1, 7000, Map.of(NORTH, List.of("a.test")), ENGINES))
                .hasMessageContaining("south has 0 engines");
        assertThatThrownBy(() -> HostPlan.venueOf(2, 7000, ENGINES, Map.of(WEST, List.of("two words")))
                        .writeTo(new VenueFolder(root)))
                .hasMessageContaining("'two words' is neither a host name");

        assertThat(root).isEmptyDirectory();
    }

    @Test
    void aFeedNodeFollowsOnlyAnEarlierOneInItsSite(@TempDir Path root) throws IOException {
        var folder = new VenueFolder(root);
        HostPlan.venueOf(2, 7000, ENGINES, ENGINES, ENGINES, null).writeTo(folder);
        Venue venue = VenueFile.read(folder.venueFile());
        assertThat(venue.marketData().isPublic()).isFalse();
        assertThat(venue.marketData().nodes())
                .map(node -> node.name() + " " + node.address() + " " + node.relay() + " " + node.follows())
                .startsWith("north-feed-1 a.test:9000 a.test:9003 null", "north-feed-2 a.test:9010 null north-feed-1");
        assertThat(Authority.lacking(venue)).isEmpty();

        String text = Files.readString(folder.venueFile());
        for (String other : List.of("north-feed-2", "south-feed-1", "north-gateway-1")) {
            String changed = text.replace("follows = \"north-feed-1", "follows = \"" + other);
            assertThatThrownBy(() -> VenueFile.parse(changed, folder.venueFile()))
                    .hasMessageContaining("an earlier [[feed]]");
        }
    }
}
