package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.venue.Firm;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway.Init")
class ClearingTest extends VenueTest {
    private Caller clearing;

    @BeforeAll
    void addKey() throws IOException {
        clearing = ClearingReader.addKey(venue);
    }

    @Test
    void aTradeAndItsBustHaveBothSidesAndTheIdOfEveryOtherMessage() {
        try (ClearingReader trades = fromNow("trades");
                Stream seller = north.session(1)) {
            String start = trades.cursor;
            seller.ask(with(order(101, "ODD", "s", "sell", "0.005", "7.25"), "'type':'new'"));
            JsonNode ack = rival.place(201, "ODD", "b", "buy", "0.002", "8");
            long sequence = ack.get("sequence").asLong();
            String id = "{'trade_id':'2-" + sequence + "-0'}";
            assertHas(ack.at("/fills/0"), id);
            assertHas(seller.next(), id);
            assertHas(south.get("/v1/fills?instrument=ODD").ok().at("/fills/0"), id);
            assertHas(south.get("/v1/trades?instrument=ODD").ok().at("/trades/0"), id);
            new MarketDesk(new VenueOperator(venue.venue())).bust(2, sequence, 0);

            List<JsonNode> events = trades.take(2);
            assertHas(events.get(0), "{'type':'trade','taker_side':'buy'}");
            assertHas(events.get(1), "{'type':'bust'}");
            for (JsonNode event : events) {
                assertHas(event, id);
                assertHas(event, "{'instrument':'ODD','price':'7.25','quantity':'0.002'}");
                assertHas(
                        event.get("buyer"),
                        "{'firm':'firm-2','account':201,'client_id':'b','order_id':'" + sequence + "'}");
                assertHas(
                        event.get("seller"), "{'firm':'firm-1','firm_id':1,'account':101,'session':1,'client_id':'s'}");
            }
            assertThat(ClearingReader.readAll(south.address(), "trades?cursor=" + start))
                    .isEqualTo(events);
            assertThat(ClearingReader.readAll(south.address(), "trades?shard=0&cursor=" + start))
                    .isEmpty();
            assertThat(ClearingReader.readAll(south.address(), "trades?cursor=" + trades.cursor))
                    .isEmpty();
        }
    }

    @Test
    void aTradeAndItsBustNameTheOrdersOwnSessionThoughAnotherReplacedIt() {
        try (ClearingReader trades = fromNow("trades");
                Stream owner = north.session(41);
                Stream replacer = north.session(42)) {
            rival.place(209, "I13", "s", "sell", "1", "8");
            owner.ask(with(order(109, "I13", "b", "buy", "1", "7"), "'type':'new'"));
            JsonNode ack = replacer.ask("{'type':'replace','account':109,'instrument':'I13','client_id':'r',"
                    + "'ref_id':'b','quantity':'1','price':'8'}");
            new MarketDesk(new VenueOperator(venue.venue()))
                    .bust(13, ack.get("sequence").asLong(), 0);

            assertThat(trades.take(2))
                    .extracting(event -> event.at("/buyer/session").asInt())
                    .containsExactly(41, 41);
        }
    }

    @Test
    void aFillOverTheBinaryProtocolHasTheSameId() {
        rival.post("/v1/orders", with(order(204, "I8", "s", "sell", "2", "5"), "'peak':'1'"))
                .ok();
        String gateway = venue.venue().gateways().get(0).address().toString();
        try (ClearingReader trades = fromNow("trades");
                HalyardClient client = HalyardClient.builder()
                        .gateway(Site.NORTH, gateway)
                        .key("key-1")
                        .session(8)
                        .connect()) {
            assertThat(client.submit(Request.limit(108, "I8", "b", Side.BUY, 2, 5))
                            .join()
                            .fills())
                    .map(fill -> fill.tradeId().toString())
                    .containsExactly("8-2-0", "8-2-1");
            assertThat(trades.take(2))
                    .map(trade -> trade.get("trade_id").asText())
                    .containsExactly("8-2-0", "8-2-1");
        }
    }

    @Test
    void anIcebergHasItsReserveAsATakerToo() {
        try (ClearingReader trades = fromNow("trades")) {
            rival.post("/v1/orders", with(order(204, "I14", "s", "sell", "9", "5"), "'peak':'3'"))
                    .ok();
            north.post("/v1/orders", with(order(108, "I14", "b", "buy", "50", "5"), "'peak':'5'"))
                    .ok();

            assertThat(trades.take(3))
                    .map(trade -> trade.at("/buyer/reserve").asText())
                    .containsExactly("45", "40", "40");
        }
    }

    @Test
    void orderEventsShowWhatTheFeedHides() {
        try (ClearingReader orders = fromNow("orders")) {
            north.post("/v1/orders", with(order(102, "I3", "stop", "buy", "1", "market"), "'stop_price':'10'"))
                    .ok();
            rival.post("/v1/orders", with(order(202, "I3", "ice", "sell", "50", "10"), "'peak':'5'"))
                    .ok();
            north.place(103, "I3", "b", "buy", "5", "10");
            rival.post("/v1/orders", with(order(202, "I3", "self", "buy", "2", "10"), "'self_trade':'decrement'"))
                    .ok();
            rival.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'account','account':202}")
                    .ok();
            north.post(
                            "/v1/quotes",
                            "{'account':104,'client_id':'q','quotes':[{'instrument':'I3','bid_price':'8','bid_quantity':'3','offer_price':'12','offer_quantity':'4'}]}")
                    .ok();

            List<String> expected = List.of(
                    "{'kind':'new','outcome':'parked','account':102,'side':'buy','stop_price':'10','open_quantity':'1'}",
                    "{'kind':'new','firm':'firm-2','side':'sell','price':'10','quantity':'50','peak':'5','reserve':'45'}",
                    "{'kind':'new','outcome':'traded','account':103,'time_in_force':'gtc'}",
                    "{'type':'trade','trade_id':'3-3-0'}",
                    "{'kind':'trigger','account':102,'client_id':null,'ref_id':'stop','outcome':'traded'}",
                    "{'type':'trade','trade_id':'3-4-0'}",
                    "{'client_id':'self','self_trade':'decrement'}",
                    "{'kind':'reduce','cancel_cause':'self_trade','ref_id':'ice','open_quantity':'42'}",
                    "{'kind':'cancel','cancel_cause':'mass_cancel','firm':'firm-2','account':202,'side':'sell','order_id':'2'}",
                    "{'quote':true,'side':'buy','price':'8','open_quantity':'3'}",
                    "{'quote':true,'side':'sell','price':'12','open_quantity':'4'}");
            List<JsonNode> events = orders.take(expected.size());
            assertThat(events).zipSatisfy(expected, Caller::assertHas);
            assertHas(events.get(3).get("seller"), "{'open_quantity':'45','reserve':'40'}");
        }
    }

    @Test
    void aSweepResumesInItsMiddleAtAnotherSiteAndHasTheSameIdsOnTheFeed() {
        int icebergs = 12;
        for (int i = 0; i < icebergs; i++) {
            rival.post("/v1/orders", with(order(203, "I4", "s" + i, "sell", "100", "10"), "'peak':'1'"))
                    .ok();
        }
        List<String> ids = IntStream.range(0, 100 * icebergs)
                .mapToObj(index -> "4-13-" + index)
                .toList();
        try (ClearingReader trades = fromNow("trades");
                ClearingReader orders = fromNow("orders");
                Stream feed = north.session(0)) {
            feed.ask("{'type':'subscribe','instruments':['I4']}");
            for (int shard = 0; shard < TestVenue.SHARDS; shard++) {
                assertHas(feed.await(message -> message.path("last").asBoolean()), "{'type':'snapshot'}");
            }
            north.place(105, "I4", "sweep", "buy", "1200", "10");

            assertThat(idsAcrossAMove(trades, "trades")).isEqualTo(ids);
            assertThat(idsAcrossAMove(orders, "orders")).isEqualTo(ids);
            assertThat(java.util.stream.Stream.generate(feed::next)
                            .flatMap(update -> update.findValuesAsText("trade_id").stream())
                            .limit(ids.size()))
                    .isEqualTo(ids);
        }
    }

    @Test
    void anOpenStreamHasAFirmThatIsAddedLater() throws IOException {
        try (ClearingReader trades = fromNow("trades")) {
            String keys = "key_digests = [\"" + Firm.digestOf("key-1") + "\"]";
            venue.edit(
                    keys,
                    keys
                            + "\n[[firm]]\nid = 9\nname = 'late'\nfirst_account = 900\nlast_account = 999\nkey_digests = ['%s']"
                                    .formatted(Firm.digestOf("late")));
            var late = new Caller(south.address(), "late");
            TestVenue.await(() -> late.post("/v1/orders", order(900, "I6", "s", "sell", "1", "5"))
                            .status()
                    == 200);
            north.place(106, "I6", "b", "buy", "1", "5");

            assertHas(trades.take(1).get(0).get("seller"), "{'firm':'late','firm_id':9,'account':900}");
        }
    }

    @Test
    void onlyAClearingKeyReadsAndItCannotTrade() {
        for (String target : List.of("/v1/clearing/trades", "/v1/clearing/orders")) {
            venue.caller(Site.NORTH, 3).get(target).refuses(403, "a trading key");
            new Caller(north.address(), "").get(target).refuses(401, "key");
        }
        clearing.post("/v1/orders", order(301, "I7", "a", "buy", "1", "1")).refuses(403, "a clearing key");
    }

    @Test
    void aKeyThatIsTakenAwayLosesItsStream() throws IOException {
        try (var trades = new ClearingReader(north.address(), "trades", "spare")) {
            venue.edit(", '" + Firm.digestOf("spare") + "'", "");
            assertHas(trades.awaitClose(), "{'cause':'bad_key'}");
        }
    }

    @Test
    void aCursorFromElsewhereIsRefused() {
        String prefix = "trades?cursor=trades_" + venue.venue().id();
        clearing.get("/v1/clearing/trades?cursor=trades_1_0.0.0-0.0.0").refuses(400, "this venue");
        clearing.get("/v1/clearing/" + prefix + "_0.0.0").refuses(400, "this venue");
        clearing.get("/v1/clearing/trades?shard=2").refuses(400, "from 0 to 1");
        try (ClearingReader orders = fromNow("orders");
                var ahead =
                        new ClearingReader(north.address(), prefix + "_0.999999.0-0.999999.0", ClearingReader.KEY)) {
            clearing.get("/v1/clearing/trades?cursor=" + orders.cursor).refuses(400, "stream of trades");
            assertHas(ahead.awaitClose(), "{'cause':'bad_cursor'}");
        }
    }

    private List<String> idsAcrossAMove(ClearingReader reader, String stream) {
        List<JsonNode> events = reader.take(1);
        assertThat(events).hasSizeLessThan(1000);
        events.addAll(ClearingReader.readAll(south.address(), stream + "?cursor=" + reader.cursor));
        return events.stream()
                .flatMap(event -> event.findValuesAsText("trade_id").stream())
                .toList();
    }

    private ClearingReader fromNow(String stream) {
        var reader = new ClearingReader(north.address(), stream, ClearingReader.KEY);
        reader.catchUp();
        return reader;
    }
}
