package halyard.web;

import static halyard.web.Caller.assertHas;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.TradingState;
import java.util.List;
import org.junit.jupiter.api.Test;

class BustedAuctionTest extends VenueTest {
    @Test
    void itsOnlyTradeLeavesNoOpeningPrice() {
        open(3);

        assertHas(tickerAfterBust(3, 3), "{'opening_price':null}");
    }

    @Test
    void itsPriceGoesBackThoughALaterTradeStands() {
        cross(5, "earlier", "90");
        open(5);
        cross(5, "later", "10");

        assertHas(tickerAfterBust(5, 5), "{'opening_price':'90','last_price':'10'}");
        assertHas(tickerAfterBust(5, 7), "{'opening_price':'90','last_price':'90'}");
    }

    private void open(int instrument) {
        var operator = new VenueOperator(venue.venue());
        operator.journal(List.of(
                new MarketControl.StartCall(instrument, CallKind.OPENING, 600_000_000, TradingState.OPEN, false)));
        cross(instrument, "opening", "100");
        operator.journal(List.of(new MarketControl.Uncross(instrument)));
    }

    private void cross(int instrument, String id, String price) {
        north.place(101, "I" + instrument, id, "buy", "1", price);
        north.place(102, "I" + instrument, id, "sell", "1", price);
    }

    private JsonNode tickerAfterBust(int instrument, long sequence) {
        new MarketDesk(new VenueOperator(venue.venue())).bust(instrument, sequence, 0);

        return north.get("/v1/ticker?instrument=I" + instrument).ok();
    }
}
