package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.List;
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
    void aReplaceThatItRejectedForWantOfItsSymbolLeavesItsOrderToTheFirstId() {
        north.place(101, "I3", "a", "buy", "5", "1");
        String name = "{'account':101,'instrument':'i3',";
        venue.freeze(Site.values());
        var fresh = new Caller(venue.newServer(Site.WEST), "key-1");
        try {
            String replace = name + "'client_id':'b','ref_id':'a','quantity':5,'price':2}";
            assertThat(fresh.post("/v1/orders/replace", replace).status()).isEqualTo(503);
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }

        String cancel = name + "'client_id':'c','ref_id':'b','first_id':'a'}";
        TestVenue.await(() -> fresh.post("/v1/orders/cancel", cancel).status() == 200);

        assertHas(fresh.post("/v1/orders/cancel", cancel).ok(), "{'outcome':'cancelled'}");
    }

    @Test
    void soDoesOneThatANewGatewayRejected() {
        north.place(102, "I4", "a", "buy", "5", "1");
        String ids = "{'account':102,'instrument':'i4','client_id':'%s','ref_id':'%s'";
        String replace = ids + ",'quantity':5,'price':2}";
        venue.freeze(Site.values());
        Address started = venue.newServerOnThisFile(Site.WEST);
        var fresh = new Caller(started, "key-1");
        try {
            assertThat(List.of(
                            fresh.post("/v1/orders/replace", replace.formatted("b", "a")),
                            fresh.post("/v1/orders/replace", replace.formatted("c", "b")),
                            new Caller(started, "no-key").post("/v1/orders/replace", replace.formatted("c", "x"))))
                    .allMatch(answer -> answer.status() == 503);
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
        TestVenue.await(() -> fresh.get("/v1/orders?account=102").status() == 200);

        assertHas(
                fresh.post("/v1/orders/cancel", ids.formatted("d", "c") + ",'first_id':'a'}")
                        .ok(),
                "{'outcome':'cancelled','ref_id':'a'}");
        fresh.place(102, "I4", "b", "buy", "7", "1");
        assertHas(
                fresh.post("/v1/orders/cancel", ids.formatted("e", "b") + "}").ok(),
                "{'outcome':'cancelled','ref_id':'b'}");
    }

    @Test
    void aGatewayThatIsOutOfTouchDoesNotSayThatNothingIsListed() {
        north.get("/v1/instruments").ok();
        venue.freeze(Site.values());
        try {
            var fresh = new Caller(venue.newServerOnNewCores(Site.WEST), "key-1");

            assertThat(fresh.get("/v1/instruments").status()).isEqualTo(503);
            var started = new Caller(venue.newServerOnThisFile(Site.WEST), "key-1");
            assertThat(started.get("/v1/instruments").status()).isEqualTo(503);
            try (Stream stream = fresh.stream("'session':1")) {
                assertHas(stream.next(), "{'type':'close','cause':'unavailable'}");
            }
            try (Stream stream = fresh.stream("'session':1,'starts_late':true")) {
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
