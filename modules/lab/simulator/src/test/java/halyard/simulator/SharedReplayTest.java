package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A replay that is under way takes in a session that is shortly ahead of it. */
final class SharedReplayTest extends PlainScenario {
    /** Several, so that one is on the first session's worker. */
    private static final List<Integer> AHEAD = List.of(2, 3, 4);

    @Test
    void thatSessionGetsItsReports() {
        buy(logOn(Site.NORTH, 1), "early");
        fillSeveralPages();
        long between = venue.replica(Site.NORTH, 0).replica().position();
        AHEAD.forEach(session -> buy(logOn(Site.NORTH, session), "ahead" + session));
        buy(logOn(Site.NORTH, 1), "late");
        venue.replica(Site.WEST, 0).kill(); // Each page now takes a long round trip.
        run(1000);

        var behind = new PlainClient(venue, Site.WEST, 10, 1, OptionalLong.of(0));
        run(20);
        List<PlainClient> ahead = AHEAD.stream()
                .map(session -> new PlainClient(venue, Site.WEST, 11, session, OptionalLong.of(between)))
                .toList();
        run(5000);

        assertThat(behind.heard).containsExactly("early RESTED", "late RESTED");
        assertThat(ahead)
                .flatExtracting(client -> client.heard)
                .containsExactly("ahead2 RESTED", "ahead3 RESTED", "ahead4 RESTED");
    }

    private static void buy(PlainClient client, String id) {
        client.buy(id);
        client.awaitAnswer(id);
        client.close();
    }

    private void fillSeveralPages() {
        PlainClient other = logOn(Site.NORTH, 9);
        for (int i = 1; i <= 3000; i++) {
            String id = new UUID(world.random().nextLong(), world.random().nextLong()).toString();
            other.cancel(id, "no-order");
            if (i % 20 == 0) {
                other.awaitAnswer(id);
            }
        }
    }
}
