package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

class ListingTest extends VenueTest {
    @Test
    void aWebSocketGetsTheListWithItsRequestsNumber() {
        try (Stream stream = north.session(1)) {
            assertHas(stream.ask("{'type':'instruments','request':'7'}"), "{'request':'7'}");
            assertThat(stream.ask("{'type':'instruments'}").get("instruments")).hasSize(20);
        }
    }

    @Test
    void aGatewayThatIsOutOfTouchDoesNotSayThatNothingIsListed() {
        north.get("/v1/instruments").ok();
        venue.freeze(Site.values());
        try {
            var fresh = new Caller(venue.newServer(Site.WEST), "key-1");

            assertThat(fresh.get("/v1/instruments").status()).isEqualTo(503);
            try (Stream stream = fresh.stream("'session':1")) {
                assertHas(stream.ask("{'type':'instruments'}"), "{'type':'reject','cause':'unreachable'}");
            }
            TestVenue.await(() ->
                    north.get("/v1/instruments").ok().get("missing_shards").size() == TestVenue.SHARDS);
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }
}
