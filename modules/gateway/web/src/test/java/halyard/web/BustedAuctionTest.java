package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.gateway.trades.TradeSummary;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.MarketControl;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BustedAuctionTest extends VenueTest {
    @Test
    void itsOnlyTradeLeavesNoOpeningPrice() {
        open(3);

        try (Stream stream = north.session(2)) {
            stream.ask("{'type':'subscribe','status':true,'instruments':['I3']}");

            assertHas(tickerAfterBust(3, 3), "{'opening_price':null}");

            assertHas(nextNotice(stream), "{'kind':'bust'}");
            assertHas(nextNotice(stream), "{'kind':'opening_price','price':null}");
        }
    }

    @Test
    void itsPriceGoesBackThoughALaterTradeStands() {
        cross(5, "earlier", "90");
        open(5);
        cross(5, "later", "10");

        assertHas(tickerAfterBust(5, 5), "{'opening_price':'90','last_price':'10'}");
        assertHas(tickerAfterBust(5, 7), "{'opening_price':'90','last_price':'90'}");
    }

    @Test
    void theLastPriceGoesBackPastAllTheTradesThatANodeKeeps() {
        int fills = TradeSummary.TRADES_KEPT;
        cross(7, "earlier", "90");
        for (int i = 0; i < fills; i++) {
            north.place(101, "I7", "b" + i, "buy", "1", "100");
        }
        north.place(102, "I7", "sweep", "sell", Integer.toString(fills), "100");
        var operator = new VenueOperator(venue.venue());
        Caller late = new Caller(venue.newServerOnThisFile(Site.SOUTH), "key-1"); // It trims the past as it reads it.
        late.get("/v1/ticker?instrument=I7").ok();

        long sweep = fills + 3L;
        operator.journal(IntStream.range(1, fills)
                .mapToObj(i -> new MarketControl.Bust(
                        7, sweep, i, 1, 1, 100, 1, Side.SELL, party(101, "b" + i, i + 3), party(102, "sweep", sweep)))
                .toList());
        new MarketDesk(operator).bust(7, sweep, 0);

        assertHas(late.get("/v1/ticker?instrument=I7").ok(), "{'last_price':'90'}");
    }

    @Test
    void aBustedPriceLeavesTheTickerAndTheCandlesOfEveryNode() {
        cross(9, "first", "100");
        cross(9, "wrong", "10000");
        north.get("/v1/ticker?instrument=I9").ok();

        JsonNode ticker = tickerAfterBust(9, 4);

        String day = "{'open':'100','high':'100','low':'100','close':'100','volume':'1','trades':'1'}";
        assertHas(ticker.get("day"), day);
        Caller late = new Caller(venue.newServerOnThisFile(Site.SOUTH), "key-1");
        for (Caller node : List.of(north, late)) {
            assertThat(node.get("/v1/candles?instrument=I9").ok().get("candles"))
                    .singleElement()
                    .satisfies(candle -> assertHas(candle, day));
        }
        try (var viewer = new Stream(north.address(), "/v1/market", "MarketMessage")) {
            viewer.sendAnything("{'type':'watch','key':'key-1','instruments':['I9'],'channels':['candles']}");
            viewer.await(message -> message.has("candles"));

            assertHas(tickerAfterBust(9, 2), "{'day':null,'last_price':null}");

            assertHas(viewer.await(message -> message.has("candles")).at("/candles/0"), "{'high':null,'trades':'0'}");
        }
        assertHas(north.get("/v1/candles?instrument=I9").ok(), "{'candles':[]}");
    }

    @Test
    void aCorrectedOfficialPriceKeepsTheTimeOfItsCall() {
        cross(11, "earlier", "90");
        open(11);
        String time = north.get("/v1/ticker?instrument=I11")
                .ok()
                .get("opening_time_micros")
                .asText();

        assertThat(Long.parseLong(time)).isPositive();
        assertHas(
                tickerAfterBust(11, 5),
                "{'opening_price':'90','opening_time_micros':'" + time + "','closing_time_micros':null}");
    }

    private static MarketControl.Party party(int account, String id, long orderId) {
        return new MarketControl.Party(account, SessionKey.of(1, 1), ClientId.of(id), orderId);
    }

    private static JsonNode nextNotice(Stream stream) {
        JsonNode message = stream.next();
        return message.get("type").asText().equals("notice") ? message : nextNotice(stream);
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
