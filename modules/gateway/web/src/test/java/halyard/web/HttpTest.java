package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpTest extends VenueTest {
    @Test
    void anOrderIsPlacedAmendedAndCancelledInExactDecimals() {
        String name = "'account':101,'instrument':'ODD',";
        assertHas(
                north.place(101, "odd", "a&1+x", "SELL", "1.5", "100.25"),
                "{'instrument':'ODD','outcome':'rested','open_quantity':'1.500','fills':[]}");
        assertHas(
                north.post("/v1/orders/reduce", "{" + name + "'client_id':'a2','ref_id':'a&1+x','quantity':0.001}")
                        .ok(),
                "{'kind':'reduce','open_quantity':'1.499'}");
        north.post("/v1/orders/replace", "{" + name + "'client_id':3,'ref_id':'a&1+x','quantity':2,'price':99.7500}")
                .ok();

        String status = "/v1/orders/status?account=101&instrument=ODD&client_id=a%261%2Bx";
        assertHas(north.get(status).ok(), "{'status':'open','side':'sell','price':'99.75','open_quantity':'2.000'}");
        assertThat(north.get("/v1/orders?account=101").ok().get("orders"))
                .singleElement()
                .satisfies(open -> assertHas(open, "{'client_id':'a&1+x','session':65535,'price':'99.75'}"));

        assertHas(
                north.post("/v1/orders/cancel", "{" + name + "'client_id':'a4','ref_id':'a&1+x'}")
                        .ok(),
                "{'outcome':'cancelled'}");
        assertHas(north.get(status).ok(), "{'status':'cancelled','price':null}");
    }

    @Test
    void theLargestPriceKeepsEveryDigit() {
        String order = "{'account':102,'instrument':'CENT','client_id':'big','side':'sell','quantity':999999999999,"
                + "'price':9999999999999.99}";
        north.post("/v1/orders", order).ok();

        assertHas(
                north.get("/v1/orders?account=102").ok().at("/orders/0"),
                "{'price':'9999999999999.99','open_quantity':'999999999999'}");
        assertHas(north.get("/v1/venue").ok(), "{'venue_id':'9223372036854775806','first_account':100}");
    }

    @Test
    void exactNumbersMayHaveExponentsAndAnIdKeepsItsText() {
        String order = "{'account':1.2e2,'instrument':'CENT','client_id':1e2,'side':'buy','quantity':1.0E7,"
                + "'price':5e-2,'session':7.0}";
        north.post("/v1/orders", order).ok();

        assertHas(
                north.get("/v1/orders?account=120").ok().at("/orders/0"),
                "{'client_id':'1e2','price':'0.05','open_quantity':'10000000','session':7}");
        north.post("/v1/orders/cancel", "{'account':120,'instrument':'CENT','client_id':'c','ref_id':'1e2'}")
                .ok();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'price':'100.10','quantity':1                  | 100.10 is not a multiple of 0.25
            'price':100.25000000000001,'quantity':1        | is not a multiple of 0.25
            'price':100,'quantity':'0.0005'                | is not a multiple of 0.001
            'price':0,'quantity':1                         | price must be from 0.25
            'price':-1,'quantity':1                        | plain decimal
            'price':1e-1,'quantity':1                      | 0.1 is not a multiple of 0.25
            'price':-1e2,'quantity':1                      | plain decimal
            'price':1e999999999,'quantity':1               | price is too large
            'price':1e-999999999,'quantity':1              | price is too fine
            'price':1,'quantity':1,'session':15e-1         | session must be a whole number
            'price':1,'quantity':1000000000.001            | quantity must be from
            'price':null,'quantity':1                      | price is missing
            'prize':1,'quantity':1                         | there is no field 'prize'
            'price':1,'price':2,'quantity':1               | price is given twice
            'price':[1],'quantity':1                       | price takes strings or numbers
            'price':1,'quantity':1,'ref_id':'x'            | takes no ref_id
            'price':1,'quantity':1,'time_in_force':'week'  | must be one of gtc, ioc, fok, post, day
            'price':1,'quantity':1,'session':0             | session must be a whole number from 1
            'price':1,'quantity':1,'cursors':[{'cursors':[]}] | takes no cursors
            'price':'market','quantity':1,'time_in_force':'post' | can't be post-only
            'price':1,'quantity':1}{                       | one JSON object
            'price':1,'quantity':                          | not JSON
            """)
    void aBadOrderIsRefusedAndUsesNoId(String terms, String reason) {
        north.post("/v1/orders", "{'account':103,'instrument':'ODD','client_id':'bad','side':'buy'," + terms + "}")
                .refuses(400, reason);

        assertHas(
                north.get("/v1/orders/status?account=103&instrument=ODD&client_id=bad")
                        .ok(),
                "{'status':'unknown'}");
    }

    @Test
    void otherMistakesAreNamed() {
        north.get("/v2").refuses(404, "see /openapi.json");
        north.get("/v1/orders/cancel").refuses(405, "takes POST");
        north.get("/v1/stream").refuses(426, "WebSocket");
        north.get("/v1/orders?acount=101").refuses(400, "no field 'acount'");
        north.get("/v1/depth?instrument=NONE").refuses(400, "no instrument 'NONE'");
        north.post("/v1/orders", "").refuses(400, "must be a JSON object");
        north.post("/v1/orders?session=2", order(104, "I3", "x", "buy", "1", "1"))
                .refuses(400, "none in the URL");
        north.post("/v1/orders", order(104, "I3", "\u00e9", "buy", "1", "1")).refuses(400, "printable ASCII");
        north.post("/v1/orders", "\uFEFF" + order(104, "I3", "x", "buy", "1", "1") + "\r\n")
                .ok();
    }

    @Test
    void anOrderSentManyTimesAtOnceAtEveryGatewayIsOneOrder() {
        north.place(105, "I4", "s1", "sell", "3", "10");
        north.place(105, "I4", "s2", "sell", "100", "11");
        String order = order(106, "I4", "b", "buy", "5", "market");

        List<JsonNode> acks = IntStream.range(0, 30)
                .mapToObj(i -> venue.caller(Site.at(i % 3), 1)
                        .startPost("/v1/orders", with(order, "'session':" + (1 + i % 2))))
                .toList()
                .stream()
                .<JsonNode>map(answer -> ((ObjectNode) answer.join().ok()).without("repeat"))
                .distinct()
                .toList();

        assertThat(acks).hasSize(1);
        assertThat(acks.get(0).get("fills").findValuesAsText("price")).containsExactly("10", "11");
        JsonNode again = south.place(106, "I4", "b", "sell", "77", "1");
        assertHas(
                again,
                "{'repeat':true,'filled_quantity':'5','sequence':'3','fills':"
                        + acks.get(0).get("fills") + "}");
        assertHas(south.get("/v1/depth?instrument=I4").ok(), "{'asks':[{'price':'11','quantity':'98','orders':1}]}");
    }

    @Test
    void aThousandPipelinedOrdersAreAnsweredInOrder() throws Exception {
        var rested = new ArrayList<String>();
        try (var socket = new RawSocket(north.address())) {
            socket.write(IntStream.range(0, 1000)
                    .mapToObj(i -> RawSocket.post("/v1/orders", order(178, "I18", "p" + i, "sell", "1", "5")))
                    .collect(Collectors.joining()));
            for (int i = 0; i < 1000; i++) {
                String answer = socket.response();
                if (answer.startsWith("HTTP/1.1 200")) {
                    assertThat(answer).contains("\"client_id\":\"p" + i + "\"");
                    rested.add("p" + i);
                } else {
                    // It has waited a second, and expired. A reject has no ID, so the book must show whose it was.
                    assertThat(answer).startsWith("HTTP/1.1 429").contains("\"overload\"");
                }
            }
        }

        assertThat(rested).hasSizeGreaterThanOrEqualTo(50); // In simulated time, DeepPipelineTest requires all.
        assertThat(north.get("/v1/orders?account=178").ok().get("orders").findValuesAsText("client_id"))
                .containsExactlyInAnyOrderElementsOf(rested);
    }

    @Test
    void aSweepComesWithAllItsFillsAndSoDoesItsRepeat() throws Exception {
        try (var socket = new RawSocket(north.address())) {
            // Few at a time, since an order that waits a second in its socket expires.
            for (int sent = 0; sent < 1000; sent += 50) {
                for (int i = sent; i < sent + 50; i++) {
                    socket.write(RawSocket.post("/v1/orders", order(107, "I5", "s" + i, "sell", "1", "5")));
                }
                for (int i = sent; i < sent + 50; i++) {
                    assertThat(socket.response()).startsWith("HTTP/1.1 200").contains("\"s" + i + "\"");
                }
            }
        }

        JsonNode fills = north.place(108, "I5", "b", "buy", "1000", "5").get("fills");

        assertThat(fills).hasSize(1000);
        assertHas(fills.get(999), "{'fill_index':999,'open_quantity':'0'}");
        assertThat(south.place(108, "I5", "b", "buy", "1000", "5").get("fills").toString())
                .isEqualTo(fills.toString());
        JsonNode trades = north.get("/v1/trades?instrument=I5").ok().get("trades");
        assertThat(trades).hasSize(100);
        assertHas(trades.get(0), "{'fill_index':999}");
    }

    @Test
    void depthAndTradesFollowTheBookAndNeedNoKey() {
        var stranger = new Caller(north.address(), "");
        north.place(109, "I6", "s1", "sell", "10", "21");
        north.place(109, "I6", "s2", "sell", "5", "21");
        rival.place(209, "I6", "b1", "buy", "1", "21");
        assertHas(
                stranger.get("/v1/depth?instrument=I6").ok(),
                "{'bids':[],'asks':[{'price':'21','quantity':'14','orders':2}]}");
        assertThat(stranger.get("/v1/trades?instrument=I6").ok().get("trades")).hasSize(1);

        String name = "'account':109,'instrument':'I6',";
        north.post("/v1/orders/reduce", "{" + name + "'client_id':'r','ref_id':'s1','quantity':4}")
                .ok();
        north.post("/v1/orders/replace", "{" + name + "'client_id':'p','ref_id':'s2','quantity':7,'price':23}")
                .ok();
        north.place(109, "I6", "s3", "sell", "1", "24");
        rival.place(209, "I6", "b2", "buy", "8", "22");
        rival.place(209, "I6", "b3", "buy", "2", "19");

        Caller.Answer depth = stranger.get("/v1/depth?instrument=I6&levels=1");
        assertHas(
                depth.ok(),
                "{'sequence':'8','bids':[{'price':'22','quantity':'3','orders':1}],"
                        + "'asks':[{'price':'23','quantity':'7','orders':1}]}");
        assertThat(depth.headers().firstValue("access-control-allow-origin")).contains("*");
        JsonNode trades = stranger.get("/v1/trades?instrument=I6").ok().get("trades");
        assertThat(trades.findValuesAsText("quantity")).containsExactly("5", "1");
        assertHas(trades.get(0), "{'price':'21','taker_side':'buy','sequence':'7'}");
        assertHas(
                stranger.get("/v1/instruments").ok().at("/instruments/1"),
                "{'instrument':'ODD','shard':1,'tick':'0.25','lot':'0.001'}");
    }

    @Test
    void aFirmCanNeitherSeeNorTouchAnothersOrders() {
        north.place(110, "I7", "secret", "buy", "9", "50");
        String name = "{'account':110,'instrument':'I7','client_id':'r','ref_id':'secret'";

        rival.post("/v1/orders", order(110, "I7", "secret", "buy", "9", "50")).refuses(400, "not the firm's");
        rival.post("/v1/orders/cancel", name + "}").refuses(400, "not the firm's");
        rival.post("/v1/orders/reduce", name + ",'quantity':1}").refuses(400, "not the firm's");
        rival.post("/v1/orders/replace", name + ",'quantity':1,'price':1}").refuses(400, "not the firm's");
        rival.get("/v1/orders/status?account=110&instrument=I7&client_id=secret")
                .refuses(400, "not the firm's");
        rival.get("/v1/orders?account=110").refuses(400, "not the firm's");
        assertHas(
                rival.post("/v1/orders/cancel", name.replace("110", "210") + "}")
                        .ok(),
                "{'outcome':'reserved'}");
        rival.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'account','account':110}")
                .refuses(400, "not the firm's");
        rival.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'session','session':65535,'instrument':'I7'}")
                .ok();
        rival.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'firm','instrument':'I7'}")
                .ok();
        assertThat(rival.get("/v1/orders?instrument=I7").ok().get("orders")).isEmpty();
        new Caller(north.address(), "").get("/v1/orders").refuses(401, "Bearer KEY");
        new Caller(north.address(), "key-9")
                .post("/v1/orders/cancel", name + "}")
                .refuses(401, "no firm has this key");

        assertHas(north.get("/v1/orders?account=110").ok().at("/orders/0"), "{'open_quantity':'9','price':'50'}");
    }

    @Test
    void aMassCancelTakesOnlyItsScopeAndOnlyOnce() {
        north.place(111, "I8", "a", "buy", "1", "1");
        north.place(111, "I9", "b", "buy", "1", "1");
        north.place(112, "I9", "c", "buy", "1", "1");
        String path = "/v1/orders/mass_cancel";
        north.post(path, "{'client_id':'m'}").refuses(400, "scope is missing");
        north.post(path, "{'client_id':'m','scope':'firm','account':111}").refuses(400, "takes no account");

        String cancel = "{'client_id':'m','scope':'account','account':111}";
        assertHas(north.post(path, cancel).ok(), "{'cancelled':'2','repeat':false}");
        north.place(111, "I9", "later", "buy", "1", "1");
        assertHas(south.post(path, cancel).ok(), "{'cancelled':'2','repeat':true}");

        assertThat(north.get("/v1/orders?instrument=I9").ok().findValuesAsText("client_id"))
                .containsExactlyInAnyOrder("c", "later");
    }

    @Test
    void everyDescribedPathIsServedAndEveryExampleWorks() {
        JsonNode document = north.get("/openapi.json").ok();
        assertThat(document.toString()).isEqualTo(Description.DOCUMENT.toString());

        document.get("paths").forEachEntry((path, methods) -> {
            JsonNode content = methods.at("/post/requestBody/content/application~1json");
            if (!content.isMissingNode()) {
                Description.check(Description.nameIn(content.at("/schema/$ref")), content.get("example"));
                String example =
                        content.get("example").toString().replace(":17", ":117").replace("I0001", "CENT");
                assertThat(north.post(path, example).ok().path("outcome").asText())
                        .doesNotStartWith("refused");
            }
            if (methods.has("get")) {
                String refused = path.equals("/v1/firm/orders") ? "?from=never" : ""; // Its answer has no end.
                assertThat(north.get(path + refused).status()).isNotIn(404, 405);
            }
        });
    }

    @Test
    void theFirstOrderOfASessionWhoseNumberMustBeClaimedIsTaken() {
        String order = Caller.with(Caller.order(177, "I19", "claimed", "buy", "1", "1"), "'session':64500");

        assertHas(south.post("/v1/orders", order).ok(), "{'outcome':'rested','repeat':false}");
        assertHas(north.post("/v1/orders", order).ok(), "{'outcome':'rested','repeat':true}");
    }
}
