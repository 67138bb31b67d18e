package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.ShardOperator;
import halyard.admin.VenueOperator;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.venue.Firm;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A firm's stream, and starts at now or a time. The grid is in journal/firm-history.md. */
class FirmHistoryTest extends VenueTest {
    private static final String STREAM = "/v1/firm/orders";

    @BeforeAll
    void addKeys() throws IOException {
        String keys = "key_digests = [\"" + Firm.digestOf("key-1") + "\"]";
        venue.edit(
                keys,
                keys
                        + "\nread_only_key_digests = ['%s', '%s']\nmarket_data_key_digests = ['%s']"
                                .formatted(Firm.digestOf("reads"), Firm.digestOf("leaked"), Firm.digestOf("watches")));
        ClearingReader.addKey(venue);
    }

    @Test
    void itHasAllSessionsOfItsFirmAndNothingOfAnother() {
        north.place(101, "I3", "before", "buy", "1", "1");
        // The clearing stream makes the gateway's thread read all firms' events.
        try (var all = new ClearingReader(north.address(), "orders?from=now", ClearingReader.KEY);
                ClearingReader own = open("from=now", "reads");
                Stream session = north.session(11)) {
            rival.post("/v1/orders", with(order(201, "I3", "secret", "sell", "9", "5"), "'peak':'3'"))
                    .ok();
            session.ask(with(order(101, "I3", "takes", "buy", "2", "5"), "'type':'new'"));
            north.place(102, "I3", "rests", "buy", "4", "4");
            rival.place(201, "I3", "secret-2", "sell", "1", "4");
            desk().bust(3, 3, 0);
            north.place(103, "I3", "crosses", "sell", "1", "4");

            List<JsonNode> events = own.take(7);
            assertThat(events)
                    .zipSatisfy(
                            List.of(
                                    "{'kind':'new','client_id':'takes','session':11}",
                                    "{'type':'trade','trade_id':'3-3-0'}",
                                    "{'kind':'new','client_id':'rests','session':65535}",
                                    "{'type':'trade','trade_id':'3-5-0'}",
                                    "{'type':'bust','trade_id':'3-3-0'}",
                                    "{'kind':'new','client_id':'crosses'}",
                                    "{'type':'trade','trade_id':'3-7-0'}"),
                            Caller::assertHas);
            assertThat(events.toString()).doesNotContain("secret", "firm-2", "reserve");
            assertThat(events).filteredOn(event -> event.has("buyer")).hasSize(4);
            assertThat(events).filteredOn(event -> event.has("seller")).containsExactly(events.get(6));
            assertThat(all.take(9).toString()).contains("secret").doesNotContain("before");
            assertThat(read("from=" + timeOf(events.get(0), 0), "reads")).isEqualTo(events);
            assertThat(read("from=" + timeOf(events.get(4), 0), "key-2"))
                    .singleElement()
                    .satisfies(bust -> {
                        assertHas(bust.get("seller"), "{'client_id':'secret'}");
                        assertThat(bust.has("buyer")).isFalse();
                    });
        }
    }

    @Test
    void fillsAndClearingStartAtTheFirstEventOfATimeOrAtNow() {
        north.place(104, "I4", "s", "sell", "9", "5");
        JsonNode first = rival.place(204, "I4", "b1", "buy", "1", "5");
        String now = south.get("/v1/fills?from=now").ok().get("cursor").asText();
        rival.place(204, "I4", "b2", "buy", "1", "5");

        assertThat(fills("cursor=" + now)).containsExactly("4-3-0");
        assertThat(fills("from=" + timeOf(first, 0))).containsExactly("4-2-0", "4-3-0");
        assertThat(fills("from=" + timeOf(first, 1))).containsExactly("4-3-0");
        assertThat(fills("from=1960-01-01T00:00:00%2B01:00")).containsExactly("4-2-0", "4-3-0");
        assertThat(fills("from=9999-01-01T00:00:00Z")).isEmpty();
        assertThat(ClearingReader.readAll(south.address(), "trades?from=" + timeOf(first, 1)))
                .map(trade -> trade.get("trade_id").asText())
                .containsExactly("4-3-0");
    }

    @Test
    void inAnAuctionEachFirmSeesItsOwnSideOfOrdersFromBeforeTheStart() {
        var operator = new VenueOperator(venue.venue());
        operator.journal(
                List.of(new MarketControl.StartCall(5, CallKind.OPENING, 600_000_000, TradingState.OPEN, false)));
        north.place(105, "I5", "s", "sell", "3", "5");
        rival.place(205, "I5", "secret", "buy", "2", "5");
        try (ClearingReader seller = open("from=now", "reads");
                ClearingReader buyer = open("from=now", "key-2")) {
            operator.journal(List.of(new MarketControl.Uncross(5)));

            List<JsonNode> sold = seller.take(1);
            assertHas(sold.get(0).get("seller"), "{'client_id':'s','open_quantity':'1'}");
            assertThat(sold.toString()).doesNotContain("secret");
            List<JsonNode> bought = buyer.take(2);
            assertHas(bought.get(0), "{'kind':'uncross','ref_id':'secret'}");
            assertThat(bought.get(1).has("seller")).isFalse();
        }
    }

    @Test
    void aDelistingCancelsUnderTheSymbolWhosePastIsStillFound() {
        JsonNode placed = north.place(106, "I6", "s", "sell", "3", "5");
        rival.place(206, "I6", "secret", "sell", "3", "5");
        try (ClearingReader own = open("from=" + timeOf(placed, 0), "reads")) {
            desk().delist(6);

            List<JsonNode> events = own.take(2);
            assertHas(events.get(1), "{'instrument':'I6','kind':'cancel','ref_id':'s','open_quantity':'0'}");
            assertThat(read("from=" + timeOf(placed, 0), "reads")).isEqualTo(events);
        }
    }

    @Test
    void itGoesOnThroughATakeoverAndResumesAtANewGateway() {
        try (ClearingReader own = open("from=now", "reads")) {
            JsonNode before = north.place(107, "I7", "a", "sell", "1", "5");
            List<JsonNode> events = own.take(1);
            String cursor = own.cursor;
            Site leader = Site.owning(before.get("epoch").asInt());
            new ShardOperator(venue.venue(), before.get("shard").asInt())
                    .handOver(leader == Site.NORTH ? Site.SOUTH : Site.NORTH);
            venue.awaitPrimaries();
            north.place(107, "I7", "b", "sell", "1", "5");
            events.addAll(own.take(1));

            assertThat(events).map(event -> event.get("client_id").asText()).containsExactly("a", "b");
            assertThat(events.get(1).get("epoch")).isNotEqualTo(before.get("epoch"));
            assertThat(read("from=" + timeOf(before, 0), "reads")).isEqualTo(events);
            var fresh = new Caller(venue.newServerOnNewCores(Site.SOUTH), "reads");
            TestVenue.await(() -> fresh.get("/v1/venue").status() == 200);
            try (var resumed = new ClearingReader(fresh.address(), STREAM + "?cursor=" + cursor, "reads")) {
                assertThat(resumed.catchUp()).containsExactly(events.get(1));
            }
        }
    }

    @Test
    void aKeyThatIsTakenAwayLosesItsStream() throws IOException {
        try (ClearingReader own = open("from=now", "leaked")) {
            venue.edit(", '" + Firm.digestOf("leaked") + "'", "");
            assertHas(own.awaitClose(), "{'cause':'bad_key'}");
        }
        new Caller(north.address(), "leaked").get(STREAM + "?from=now").refuses(401, "key");
    }

    @Test
    void mistakesAreRefused() {
        new Caller(north.address(), "watches").get(STREAM).refuses(403, "a market-data key");
        new Caller(north.address(), "reads").get("/v1/clearing/orders").refuses(403, "a read-only key");
        for (String path : List.of(STREAM, "/v1/fills")) {
            north.get(path + "?from=2027-01-10").refuses(400, "from must be now, or a time");
        }
        try (ClearingReader own = open("from=now", "reads")) {
            own.catchUp();
            north.get(STREAM + "?from=now&cursor=" + own.cursor).refuses(400, "not both");
            rival.get(STREAM + "?cursor=" + own.cursor).refuses(400, "stream of firm2");
        }
    }

    private static Instant timeOf(JsonNode event, long laterMicros) {
        return Instant.EPOCH.plus(event.get("time_micros").asLong() + laterMicros, ChronoUnit.MICROS);
    }

    private MarketDesk desk() {
        return new MarketDesk(new VenueOperator(venue.venue()));
    }

    private List<String> fills(String query) {
        return south.get("/v1/fills?instrument=I4&" + query).ok().findValuesAsText("trade_id");
    }

    private ClearingReader open(String query, String key) {
        return new ClearingReader(north.address(), STREAM + "?" + query, key);
    }

    private List<JsonNode> read(String query, String key) {
        try (var reader = new ClearingReader(south.address(), STREAM + "?" + query, key)) {
            return reader.catchUp();
        }
    }
}
