package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.fakeruntime.KnownBug;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class LostAccountsBustTest extends VenueTest {
    @Test
    @KnownBug("withdrawn-account-hides-bust")
    void pagesThatHadAFillHaveItsBust() throws IOException {
        rival.place(290, "I3", "lost", "buy", "5", "2");
        north.place(101, "I3", "taker", "sell", "5", "2");
        TestVenue.await(() -> !rival.get("/v1/fills").ok().get("fills").isEmpty());
        String cursor = rival.get("/v1/fills").ok().get("cursor").asText();
        venue.edit("last_account = 299", "last_account = 250");
        TestVenue.await(() -> rival.get("/v1/orders?account=290").status() == 400);

        new MarketDesk(new VenueOperator(venue.venue())).bust(3, 2, 0);
        TestVenue.await(() -> !north.get("/v1/fills").ok().get("busts").isEmpty());

        assertThat(rival.get("/v1/fills?cursor=" + cursor).ok().get("busts")).hasSize(1);
    }
}
