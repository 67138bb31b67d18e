package halyard.web;

import static halyard.web.Caller.order;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A gateway that has yet to get the venue file that the others have. */
class OutdatedFileTest extends VenueTest {
    @Test
    void itListsTheFillsAndOrdersOfAFirmsNewAccountsAndTakesTheirActions() throws IOException {
        var outdated = new Caller(venue.newServerOnThisFile(Site.SOUTH), "key-3");
        Caller current = venue.caller(Site.NORTH, 3);
        venue.watch.start(line -> {});
        venue.edit("last_account = 399", "last_account = 450");
        TestVenue.await(() -> current.post("/v1/orders", order(420, "I3", "new", "sell", "5", "9"))
                        .status()
                == 200);
        rival.place(201, "I3", "taker", "buy", "1", "9");

        assertThat(outdated.get("/v1/fills").ok().get("fills")).hasSize(1);
        assertThat(outdated.get("/v1/orders").ok().get("orders")).hasSize(1);
        assertThat(outdated.post("/v1/orders", order(420, "I3", "new", "sell", "5", "9"))
                        .status())
                .isEqualTo(200);
        assertThat(outdated.post("/v1/orders", order(451, "I3", "new", "sell", "5", "9"))
                        .status())
                .isEqualTo(400);
    }

    @Test
    void cutOffItCanNotTellWhoseAnAccountIsUnlessItIsAnotherFirms() {
        try (Stream stream = north.session(1)) {
            stream.awaitHeartbeat(shard -> shard.path("reachable").asBoolean());
            venue.freeze(Site.values());
            stream.awaitHeartbeat(shard -> !shard.path("reachable").asBoolean());

            TestVenue.await(() -> north.get("/v1/orders?account=900").status() == 503);
            assertThat(north.get("/v1/orders?account=201").status()).isEqualTo(400);
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }
}
