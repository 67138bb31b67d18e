package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.admin.MarketDesk;
import halyard.admin.VenueOperator;
import halyard.orders.MarketControl;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Order terms, quotes, busts and risk controls, over both protocols. */
class MarketTest extends VenueTest {
    @Test
    void aStopIsParkedAndItsTriggerIsRestated() {
        try (Stream current = withRestatements(1);
                Stream plain = north.session(2)) {
            assertHas(
                    current.ask(with(order(101, "I3", "a", "buy", "2", "market"), "'type':'new','stop_price':'10'")),
                    "{'outcome':'parked','stop_price':'10'}");
            assertHas(
                    current.ask(
                            "{'type':'replace','account':101,'instrument':'I3','client_id':'a2','ref_id':'a','quantity':'2','price':'market','stop_price':'11'}"),
                    "{'outcome':'parked','stop_price':'11'}");
            north.post("/v1/orders", with(order(102, "I3", "b", "buy", "1", "9"), "'session':2,'stop_price':'11'"))
                    .ok();
            assertHas(plain.next(), "{'outcome':'parked','report_number':'1'}");
            assertHas(
                    south.get("/v1/orders/status?account=101&instrument=I3&client_id=a")
                            .ok(),
                    "{'status':'open','stop_price':'11','price':null}");
            assertHas(south.get("/v1/orders?account=101&instrument=I3").ok().at("/orders/0"), "{'price':null}");
            rival.place(201, "I3", "s", "sell", "3", "11");
            rival.place(202, "I3", "t", "buy", "1", "11");
            assertHas(
                    current.next(),
                    "{'type':'restated','reason':'trigger','client_id':'a','outcome':'traded','fill_count':1,'report_number':'3'}");
            assertHas(current.next(), "{'type':'fill','client_id':'a','quantity':'2'}");
            assertHas(
                    plain.next(),
                    "{'type':'restated','reason':'trigger','client_id':'b','outcome':'rested','report_number':'2'}");
        }
    }

    @Test
    void badTermsLeaveTheIdFree() {
        String order = order(103, "I4", "a", "buy", "500", "5");
        north.post("/v1/orders", with(order, "'peak':'4'")).refuses(400, "100 times its peak");
        north.post("/v1/orders", with(order, "'expires_micros':'5'")).refuses(400, "needs the time_in_force gtd");
        north.post("/v1/orders", with(order, "'time_in_force':'gtd'")).refuses(400, "expires_micros is missing");
        north.post("/v1/orders", with(order, "'time_in_force':'gtd','expires_micros':'9000000000000000'"))
                .refuses(400, "360 days");
        north.post("/v1/orders", with(order, "'time_in_force':'ioc','stop_price':'9'"))
                .refuses(400, "a stop order must be");
        assertHas(
                north.post("/v1/orders", with(order, "'peak':'5'")).ok(),
                "{'outcome':'rested','peak':'5','repeat':false}");
        assertHas(rival.get("/v1/depth?instrument=I4").ok().at("/bids/0"), "{'quantity':'5'}");
        assertHas(north.get("/v1/orders?account=103").ok().at("/orders/0"), "{'open_quantity':'500','peak':'5'}");
        assertHas(
                north.post("/v1/orders", with(order(103, "I4", "b", "buy", "1", "5"), "'time_in_force':'auction'"))
                        .ok(),
                "{'outcome':'refused_phase'}");
    }

    @Test
    void selfTradePreventionTellsTheRestingOrdersSession() {
        try (Stream stream = withRestatements(3)) {
            stream.ask(with(order(104, "I5", "rest", "sell", "10", "5"), "'type':'new'"));
            north.post("/v1/orders", with(order(104, "I5", "a", "buy", "3", "5"), "'self_trade':'decrement'"))
                    .ok();
            assertHas(
                    stream.next(), "{'type':'restated','reason':'self_trade','client_id':'rest','open_quantity':'7'}");
            north.post("/v1/orders", with(order(104, "I5", "b", "buy", "3", "5"), "'self_trade':'cancel_resting'"))
                    .ok();
            assertHas(
                    stream.next(),
                    "{'type':'ack','client_id':null,'ref_id':'rest','cancel_cause':'self_trade','report_number':'3'}");
        }
    }

    @Test
    void aMassQuotesEntriesAreAnsweredOneByOneAndAgainAtAnotherGateway() {
        String quotes = "{'account':105,'client_id':'q','quotes':[" + quote("I6", 9, 11) + "," + quote("I7", 11, 9)
                + "," + quote("NONE", 9, 11) + "]}";
        JsonNode first =
                north.post("/v1/quotes", quotes + " ".repeat(8000)).ok().get("quotes");
        assertHas(
                first.get(0),
                "{'type':'quoted','sequence':'1','repeat':false,'offer':{'outcome':'rested','order_id':'2','open_quantity':'10','filled_quantity':'0'}}");
        assertThat(first.get(1).get("reason").asText()).contains("bid must be below");
        assertHas(first.get(2), "{'type':'invalid','instrument':'NONE'}");
        try (Stream stream = south.session(4)) {
            stream.send(with(quotes, "'type':'mass_quote','request':'7'"));
            JsonNode again = stream.await(message -> message.has("quotes"));
            assertHas(again, "{'request':'7'}");
            assertHas(again.at("/quotes/0"), "{'type':'quoted','sequence':'1','repeat':true}");
            assertThat(again.at("/quotes/0/position").asLong())
                    .isPositive()
                    .isEqualTo(first.at("/0/position").asLong());
            assertThat(again.at("/quotes/0/shard")).isEqualTo(first.get(0).get("shard"));
        }
        north.post("/v1/quotes", quotes.replace("I7", "i6")).refuses(400, "only once");
        rival.post("/v1/quotes", quotes).refuses(400, "not the firm's");
    }

    @Test
    void protectionPullsTheQuotesOfEveryShardUntilItIsReset() {
        change(
                "'client_id':'p','change':'protect','account':106,'instrument':'I8','window_ms':5000,'max_volume':'3','max_net':'none','freeze_ms':0");
        String quotes =
                "{'account':106,'client_id':'ID','quotes':[" + quote("I8", 9, 11) + "," + quote("I9", 9, 11) + "]}";
        north.post("/v1/quotes", quotes).ok();
        rival.place(201, "I8", "hit", "buy", "4", "11");
        TestVenue.await(
                () -> north.get("/v1/orders?account=106").ok().get("orders").isEmpty());
        assertHas(
                south.get("/v1/risk?account=106&instrument=I8").ok(),
                "{'frozen':true,'protection':{'window_ms':5000,'max_volume':'3','max_net':null,'freeze_ms':0}}");
        assertHas(
                north.post("/v1/quotes", quotes.replace("ID", "2")).ok().at("/quotes/0/bid"),
                "{'outcome':'refused_frozen'}");
        change("'client_id':'u','change':'unfreeze','account':106,'instrument':'I8'");
        assertHas(north.post("/v1/quotes", quotes.replace("ID", "3")).ok().at("/quotes/0/bid"), "{'outcome':'rested'}");
    }

    @Test
    void aFirmCanTightenItsOwnLimitButNotLoosenTheOperatorsOrTouchAnothers() {
        new VenueOperator(venue.venue())
                .journal(List.of(new MarketControl.LimitRisk(
                        MarketControl.Authority.OPERATOR, 1, 107, 0, new MarketControl.RiskLimit(20, 20))));
        String limit = "'client_id':'l','change':'limit','account':107,'max_long':'10','max_short':'none'";
        change(limit);
        rival.post("/v1/risk", "{" + limit + "}").refuses(400, "not the firm's");
        assertHas(north.place(107, "I10", "a", "buy", "10", "5"), "{'outcome':'rested'}");
        assertHas(north.place(107, "I10", "b", "buy", "1", "5"), "{'outcome':'refused_risk'}");
        assertHas(north.place(107, "I11", "c", "sell", "21", "5"), "{'outcome':'refused_risk'}");
        try (Stream stream = south.session(0)) {
            assertHas(
                    stream.ask("{'type':'risk','account':107,'instrument':'I10'}"),
                    "{'long_use':'10','by_firm':{'max_long':'10','max_short':null,'blocked':false},'by_operator':{'max_long':'20','max_short':'20','blocked':false}}");
        }
    }

    @Test
    void aLateCopyOfAChangeDoesNotUndoALaterOne() {
        String unblock = "'client_id':'1','change':'unblock','account':108";
        north.place(108, "I12", "a", "buy", "1", "5");
        change(unblock);
        change("'client_id':'2','change':'block','account':108");
        assertHas(south.post("/v1/risk", "{" + unblock + "}").ok(), "{'repeat':true}");
        assertHas(north.place(108, "I13", "b", "buy", "1", "5"), "{'outcome':'refused_blocked'}");
        TestVenue.await(
                () -> north.get("/v1/orders?account=108").ok().get("orders").isEmpty());
    }

    @Test
    void aBustReachesBothSessionsAndThePagesOfFills() {
        try (Stream seller = withRestatements(5);
                Stream buyer = north.session(6)) {
            seller.ask(with(order(109, "I14", "s", "sell", "5", "7"), "'type':'new'"));
            buyer.ask(with(order(110, "I14", "b", "buy", "2", "7"), "'type':'new'"));
            seller.next();
            buyer.next();
            var desk = new MarketDesk(new VenueOperator(venue.venue()));
            assertThat(desk.bust(14, 2, 0).isRepeat()).isFalse();
            assertThat(desk.bust(14, 2, 0))
                    .extracting(MarketDesk.Busted::sequence, MarketDesk.Busted::isRepeat)
                    .containsExactly(3L, true);
            assertHas(
                    seller.next(),
                    "{'type':'bust','client_id':'s','trade_id':'14-2-0','quantity':'2','sequence':'3','report_number':'3'}");
            assertHas(buyer.next(), "{'type':'bust','client_id':'b','trade_id':'14-2-0','report_number':'3'}");
            JsonNode page = north.get("/v1/fills?account=110").ok();
            assertThat(page.get("fills")).hasSize(1);
            assertHas(page.at("/busts/0"), "{'client_id':'b','trade_sequence':'2','side':'buy'}");
            assertThat(north.get("/v1/fills?cursor=" + page.get("cursor").asText())
                            .ok()
                            .get("busts"))
                    .isEmpty();
        }
    }

    private Stream withRestatements(int session) {
        Stream stream = north.stream("'restatements':true,'session':" + session);
        stream.awaitHeartbeat(shard -> true);
        return stream;
    }

    private void change(String fields) {
        assertHas(north.post("/v1/risk", "{" + fields + "}").ok(), "{'type':'risk_changed','repeat':false}");
    }

    private static String quote(String symbol, int bid, int offer) {
        return "{'instrument':'%s','bid_price':'%d','bid_quantity':'10','offer_price':'%d','offer_quantity':'10'}"
                .formatted(symbol, bid, offer);
    }
}
