package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Trunks.Way;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WaysTest {
    private static final int SHARDS = 6;

    @Test
    void linksToACrewShareOneOfItsPortsButAnEnginesLinksToWestDoNot(@TempDir Path root) {
        Venue venue = create(root, engine("north", Site.NORTH, 100, 0, SHARDS));

        assertThat(venue.waysOfGateway(Site.SOUTH).to(at(102))).isEqualTo(new Way(at(100), 2));
        assertThat(venue.waysOfGateway(Site.SOUTH).to(at(304))).isEqualTo(new Way(at(300), 4));
        assertThat(venue.waysOfGateway(Site.SOUTH).to(at(303))).isEqualTo(new Way(at(301), 3));
        assertThat(venue.waysOfEngine(Site.NORTH).to(at(200))).isEqualTo(new Way(at(204), 0));
        assertThat(venue.waysOfEngine(Site.NORTH).to(at(300))).isNull();
    }

    @Test
    void aRunningNodeFollowsShardsThatMoveToOtherPortsAndCrews(@TempDir Path first, @TempDir Path later) {
        Venue started = create(first, engine("north", Site.NORTH, 100, 0, SHARDS));
        Ways ways = started.waysOfGateway(Site.SOUTH);
        Venue moved = create(later, engine("north", Site.NORTH, 500, 0, 2), engine("new", Site.NORTH, 600, 2, SHARDS));

        started.credentials().follow(moved.credentials());

        // The roster redirects the first addresses.
        assertThat(ways.to(at(101))).isEqualTo(new Way(at(101), 1));
        assertThat(ways.to(at(102))).isEqualTo(new Way(at(102), 2));
        assertThat(ways.to(at(105))).isEqualTo(new Way(at(103), 5));
    }

    private static Venue create(Path root, EngineNode... north) {
        List<EngineNode> engines = new ArrayList<>(List.of(north));
        engines.add(engine("south", Site.SOUTH, 200, 0, SHARDS));
        engines.add(engine("west", Site.WEST, 300, 0, SHARDS));
        var folder = new VenueFolder(root);
        var gateway = new GatewayNode("gateway", Site.SOUTH, at(400));
        new NewVenue(SHARDS, engines, List.of(gateway), Map.of(), Tuning.DEFAULT).writeTo(folder);
        return VenueFile.read(folder.venueFile());
    }

    private static EngineNode engine(String name, Site site, int port, int firstShard, int endShard) {
        return new EngineNode(
                name,
                site,
                at(port),
                IntStream.range(firstShard, endShard).boxed().toList());
    }

    private static Address at(int port) {
        return new Address("127.0.0.1", port);
    }
}
