package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ViewersTest extends VenueTest {
    @BeforeAll
    void theFirstViewerStartsTheFeedThread() {
        try (Stream viewer = watch("I13", "top")) {
            assertHas(viewer.next(), "{'type':'market_top','bids':[],'asks':[]}");
        }
    }

    @Test
    void mergedUpdatesNameTheSequenceNumbersThatTheyCover() {
        north.place(101, "ODD", "a", "buy", "1.5", "100.25");
        north.place(101, "ODD", "b", "buy", "1", "100.25");
        awaitFeedThread("ODD");
        try (Stream top = watch("ODD", "top");
                Stream depth = watch("ODD", "depth")) {
            assertHas(top.next(), "{'first_sequence':'1','bids':[['100.25','2.500',2]],'asks':[]}");
            long covered = depth.next().get("sequence").asLong();

            north.place(101, "ODD", "c", "buy", "1", "99");
            assertHas(
                    depth.next(),
                    "{'first_sequence':'%d','bids':[['100.25','2.500',2],['99.00','1.000',1]]}".formatted(covered + 1));
            north.place(101, "ODD", "d", "sell", "1", "101");
            assertHas(
                    top.next(),
                    "{'first_sequence':'%d','sequence':'%d','asks':[['101.00','1.000',1]]}"
                            .formatted(covered + 1, covered + 2));
        }
    }

    @Test
    void tradesHaveOneIdAndAddUpInTheTickerAndCandles() {
        north.place(101, "I5", "a", "sell", "2", "10");
        north.place(101, "I5", "b", "sell", "5", "12");
        rival.place(201, "I5", "c", "buy", "3", "12");
        awaitFeedThread("I5");
        try (Stream viewer = watch("I5", "trades")) {
            assertThat(viewer.next().findValuesAsText("trade_id")).containsExactly("5-3-0", "5-3-1");
            rival.place(201, "I5", "d", "buy", "4", "12");
            JsonNode more = viewer.next();
            assertHas(more, "{'first_sequence':'4','sequence':'4','busts':[]}");
            assertHas(more.at("/trades/0"), "{'trade_id':'5-4-0','price':'12','quantity':'4','taker_side':'buy'}");
        }
        assertThat(south.get("/v1/trades?instrument=I5").ok().findValuesAsText("trade_id"))
                .containsExactly("5-4-0", "5-3-1", "5-3-0");
        assertHas(south.get("/v1/ticker?instrument=I5").ok(), "{'last_price':'12','sequence':'4','since_micros':'0'}");
        JsonNode candles = south.get("/v1/candles?instrument=I5").ok().get("candles");
        assertThat(candles.valueStream()
                        .mapToLong(candle -> candle.get("volume").asLong())
                        .sum())
                .isEqualTo(7);
        try (Stream viewer = watch("I5", "status','ticker','candles")) {
            var byType = new HashMap<String, JsonNode>();
            viewer.await(message -> message.has("instrument")
                    && byType.put(message.get("type").asText(), message) == null
                    && byType.size() == 3);
            JsonNode all = Description.JSON.valueToTree(byType);
            assertHas(all.get("market_status"), "{'state':'open','phase':'continuous'}");
            assertHas(all.get("market_ticker"), "{'last_price':'12'}");
            assertThat(all.at("/market_candles/candles")).isEqualTo(candles);
        }
    }

    @Test
    void theSameComesAsServerSentEvents() {
        north.place(101, "I7", "a", "sell", "2", "10");
        awaitFeedThread("I7");
        var request = HttpRequest.newBuilder(URI.create(
                        "http://" + north.address() + "/v1/market?instruments=I7&instruments=I9&channels=depth"))
                .header("Authorization", "Bearer key-1")
                .header("Accept-Encoding", "identity")
                .build();
        var response = Caller.HTTP
                .sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
        assertThat(response.headers().firstValue("transfer-encoding")).contains("chunked");
        assertThat(response.headers().firstValue("x-accel-buffering")).contains("no");
        try (var lines = response.body()) {
            assertThat(lines.filter(line -> line.startsWith("data: {\"type\":\"market_depth"))
                            .limit(2)
                            .map(line -> Description.parse(line.substring(6))
                                    .get("asks")
                                    .toString()))
                    .containsExactlyInAnyOrder("[[\"10\",\"2\",1]]", "[]");
        }
    }

    @Test
    void aKeyIsNeeded() {
        var stranger = new Caller(north.address(), "");
        for (String target :
                List.of("ticker?instrument=I7", "candles?instrument=I7", "market?instruments=I7&channels=top")) {
            stranger.get("/v1/" + target).refuses(401, "key");
        }
        for (String key : List.of("", ",'key':'wrong'")) {
            try (var viewer = new Stream(north.address(), "/v1/market", "MarketMessage")) {
                viewer.sendAnything("{'type':'watch','instruments':['I7'],'channels':['top']" + key + "}");
                assertHas(viewer.next(), "{'type':'close','cause':'bad_key'}");
            }
        }
    }

    @Test
    void aBadRequestIsRefusedAndLeavesTheEarlierWatch() {
        north.get("/v1/market?instruments=I7&channels=tops").refuses(400, "there is no channel 'tops'");
        north.get("/v1/market?channels=top" + "&instruments=I7".repeat(101)).refuses(400, "1 to 100 instruments");
        north.get("/v1/market?instruments=I7&channels=top&interval_ms=150").refuses(400, "multiple of 100");
        north.get("/v1/candles?instrument=I7&minutes=7").refuses(400, "divide a day");
        try (Stream viewer = watch("I11", "top")) {
            viewer.next();
            viewer.sendAnything("{'type':'watch','instruments':['I7'],'channels':['depth'],'levels':51}");
            assertHas(viewer.next(), "{'type':'invalid'}");
            north.place(101, "I11", "a", "sell", "2", "10");
            assertHas(viewer.next(), "{'type':'market_top','instrument':'I11','sequence':'1'}");
        }
    }

    /** A stream begins with what that thread has read, but a query waits until that is all that was acked. */
    private void awaitFeedThread(String symbol) {
        north.get("/v1/ticker?instrument=" + symbol).ok();
    }

    private Stream watch(String symbol, String channels) {
        var viewer = new Stream(north.address(), "/v1/market", "MarketMessage");
        String request =
                "{'type':'watch','key':'key-1','instruments':['" + symbol + "'],'channels':['" + channels + "']}";
        Description.check("Watch", Description.json(request));
        viewer.sendAnything(request);
        assertHas(viewer.next(), "{'type':'watching'}");
        return viewer;
    }
}
