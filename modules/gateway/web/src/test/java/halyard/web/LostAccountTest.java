package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LostAccountTest extends VenueTest {
    @Test
    void theSessionThatSentItsOrdersHearsWhatBecomesOfThem() throws IOException {
        Caller third = venue.caller(Site.NORTH, 3);
        long first;
        try (Stream stream = third.session(65535)) {
            third.place(390, "I5", "lost", "buy", "5", "2");
            third.place(390, "I5", "lost-too", "buy", "5", "1");
            first = stream.next().get("report_number").asLong();
        }
        venue.edit("last_account = 399", "last_account = 350");
        TestVenue.await(() -> third.get("/v1/orders?account=390").status() == 400);
        var operator = new VenueOperator(venue.venue());

        try (Stream stream = third.session(65535)) {
            north.place(101, "I5", "as-maker", "sell", "1", "2");
            new MarketDesk(operator).bust(5, 3, 0);
            operator.journal(
                    List.of(new MarketControl.StartCall(5, CallKind.OPENING, 600_000_000, TradingState.OPEN, false)));
            north.place(101, "I5", "as-taker", "sell", "1", "2");
            operator.journal(List.of(
                    new MarketControl.Uncross(5), new MarketControl.Cancel(5, 390, ClientId.of("lost-too"), 0)));
            new MarketDesk(operator).bust(5, 6, 0);
            third.place(301, "I5", "kept", "buy", "5", "1");

            long number = first + 2;
            for (String type : List.of("fill", "bust", "fill", "ack", "bust", "ack")) {
                assertHas(stream.next(), "{'type':'" + type + "','report_number':'" + number++ + "'}");
            }
        }
        assertThat(north.get("/v1/fills").ok().get("fills")).isNotEmpty();
        assertThat(third.get("/v1/fills").ok().get("fills"))
                .hasSameSizeAs(north.get("/v1/fills").ok().get("fills"));
    }

    @Test
    void cancelOnDisconnectSparesItsOrders() throws IOException {
        rival.place(290, "I3", "lost", "buy", "5", "2");
        rival.place(201, "I3", "kept", "buy", "5", "1");
        venue.edit("last_account = 299", "last_account = 250");
        TestVenue.await(() -> rival.get("/v1/orders?account=290").status() == 400);

        try (Stream guarded = rival.stream("'session':65535,'cancel_on_disconnect_ms':500")) {
            guarded.awaitHeartbeat(shard -> shard.path("guarded").asBoolean());
        }
        TestVenue.await(() -> rival.get("/v1/orders").ok().get("orders").isEmpty());

        assertThat(rival.get("/v1/depth?instrument=I3").ok().get("bids")).hasSize(1);
    }
}
