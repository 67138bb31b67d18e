package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LostAccountTest extends VenueTest {
    @Test
    @KnownBug("removed-accounts-still-reachable")
    void cancelOnDisconnectSparesItsOrders() throws IOException {
        rival.place(290, "I3", "lost", "buy", "5", "2");
        rival.place(201, "I3", "kept", "buy", "5", "1");
        venue.edit("last_account = 299", "last_account = 250");
        TestVenue.await(() -> rival.get("/v1/orders?account=290").status() == 400);

        rival.stream("'session':65535,'cancel_on_disconnect_ms':500").close();
        TestVenue.await(() -> rival.get("/v1/orders").ok().get("orders").isEmpty());

        assertThat(rival.get("/v1/depth?instrument=I3").ok().get("bids")).hasSize(1);
    }
}
