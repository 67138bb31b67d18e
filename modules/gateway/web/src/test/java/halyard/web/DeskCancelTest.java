package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.orders.ClientId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeskCancelTest extends VenueTest {
    @ParameterizedTest
    @CsvSource({"3, 12", "5, 13"})
    void aQuoteGoesWithTheSidesThatItKept(int instrument, int secondOffer) {
        var desk = new MarketDesk(new VenueOperator(venue.venue()));
        quote("gone", instrument, 7, 14);
        quote("first", instrument, 8, 12);
        quote("second", instrument, 8, secondOffer);

        assertThat(desk.cancel(instrument, 104, ClientId.of("gone"))).isFalse();
        assertThat(desk.cancel(instrument, 104, ClientId.of("second"))).isTrue();

        assertHas(north.get("/v1/depth?instrument=I" + instrument).ok(), "{'bids':[],'asks':[]}");
    }

    private void quote(String id, int instrument, int bid, int offer) {
        String entry =
                "{'instrument':'I%d','bid_price':'%d','bid_quantity':'3','offer_price':'%d','offer_quantity':'4'}"
                        .formatted(instrument, bid, offer);
        north.post("/v1/quotes", "{'account':104,'client_id':'%s','quotes':[%s]}".formatted(id, entry))
                .ok();
    }
}
