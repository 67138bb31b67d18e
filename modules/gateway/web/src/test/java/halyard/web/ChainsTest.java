package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChainsTest extends VenueTest {
    private static final String TERMS = "'price':2,'quantity':5";
    private static final String OFF_TICK = "'price':'1.00001','quantity':5";
    private static final String EXPIRED = TERMS + ",'deadline_ns':'1','resubmission':false";

    @Test
    void anyIdOfTheChainNamesTheOrderAtAnyGateway() {
        north.place(101, "I3", "a", "buy", "5", "1");
        south.post("/v1/orders/replace", with(action(101, "b", "a"), TERMS)).ok();
        assertHas(
                north.post("/v1/orders/replace", with(action(101, "c", "b"), TERMS))
                        .ok(),
                "{'ref_id':'a','open_quantity':'5'}");
        assertHas(
                south.post("/v1/orders/reduce", with(action(101, "d", "c"), "'quantity':1"))
                        .ok(),
                "{'open_quantity':'4'}");

        assertHas(north.post("/v1/orders/cancel", action(101, "e", "d")).ok(), "{'outcome':'cancelled','ref_id':'a'}");
        assertHas(south.post("/v1/orders/cancel", action(101, "e", "d")).ok(), "{'outcome':'cancelled','repeat':true}");
    }

    @Test
    void anIdThatHasNoAnswerYetNamesTheOrderToo() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(RawSocket.post("/v1/orders", order(102, "I3", "a", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/replace", with(action(102, "b", "a"), TERMS))
                    + RawSocket.post("/v1/orders/replace", with(action(102, "c", "b"), TERMS))
                    + RawSocket.post("/v1/orders/cancel", action(102, "d", "c")));
            for (int i = 0; i < 3; i++) {
                assertThat(socket.response()).contains("\"open_quantity\":\"5\"");
            }
            assertThat(socket.response()).contains("\"outcome\":\"cancelled\"");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"'quantity':5,'price':'1.00001'", "'quantity':5,'price':1,'colour':'red'"})
    void thatOfAnInvalidReplaceDoesSoOnItsWebSocket(String terms) {
        int account = 150 + terms.length();
        try (Stream stream = north.stream("'generation':'1','session':" + account)) {
            stream.sendAnything(with(order(account, "I3", "a", "buy", "5", "1"), "'type':'new'"));
            stream.sendAnything(with(action(account, "b", "a"), "'type':'replace'," + terms));
            stream.sendAnything(with(action(account, "c", "b"), "'type':'cancel'"));

            assertHas(nextAck(stream), "{'outcome':'rested'}");
            assertHas(nextAck(stream), "{'outcome':'cancelled','ref_id':'a'}");
        }
    }

    @Test
    void aFirstIdPassesTheLinkOfAFailedReplaceThatHadThatId() {
        north.place(120, "I3", "x", "buy", "5", "1");
        try (Stream stream = north.stream("'generation':'1','session':120")) {
            stream.sendAnything(with(order(120, "I3", "a", "buy", "5", "1"), "'type':'new'"));
            nextAck(stream);
            stream.sendAnything(with(action(120, "x", "a"), "'type':'replace'," + EXPIRED));
            assertHas(nextAnswer(stream), "{'type':'reject'}");

            stream.sendAnything(with(action(120, "c", "x"), "'type':'cancel'"));
            assertThat(nextAnswer(stream).toString()).contains("ambiguous");
            stream.sendAnything(with(action(120, "c", "x"), "'type':'cancel','first_id':'x'"));
            assertHas(nextAnswer(stream), "{'outcome':'cancelled','ref_id':'x'}");
        }
    }

    @ParameterizedTest
    @CsvSource({"121,I3,x", "122,TYPO,x", "123,I3,b"})
    void aTaggedClientsFailedReplaceDoesNotHideAnIdThatWasAcked(int account, String symbol, String id) {
        try (Stream stream = north.stream("'generation':'1','session':" + account)) {
            stream.sendAnything(with(order(account, "I3", "a", "buy", "5", "1"), "'type':'new','attempt_tag':9"));
            stream.sendAnything(with(order(account, "I3", "x", "buy", "5", "1"), "'type':'new','attempt_tag':8"));
            stream.sendAnything(with(action(account, "b", "x"), "'type':'replace','attempt_tag':7," + TERMS));
            for (int i = 0; i < 3; i++) {
                nextAck(stream);
            }
            stream.sendAnything(with(
                    action(account, id, "a").replace("I3", symbol), "'type':'replace','attempt_tag':6," + OFF_TICK));
            assertHas(nextAnswer(stream), "{'type':'invalid'}");

            stream.sendAnything(with(action(account, "c", id), "'type':'cancel','attempt_tag':5"));
            assertHas(nextAnswer(stream), "{'outcome':'cancelled','ref_id':'x'}");
        }
    }

    @ParameterizedTest
    @CsvSource({"124,true,true", "125,true,false", "126,false,true", "127,false,false"})
    void aTaggedCancelBehindAFailingReplaceReachesItsOrder(int account, boolean awaitsNew, boolean isInvalid) {
        try (Stream stream = north.stream("'generation':'1','session':" + account)) {
            stream.sendAnything(with(order(account, "I3", "a", "buy", "5", "1"), "'type':'new','attempt_tag':9"));
            if (awaitsNew) {
                nextAck(stream);
            }
            stream.sendAnything(with(
                    action(account, "b", "a"), "'type':'replace','attempt_tag':8," + (isInvalid ? OFF_TICK : EXPIRED)));
            stream.sendAnything(with(action(account, "c", "b"), "'type':'cancel','attempt_tag':7,'request':'77'"));

            assertHas(answerTo(stream, "77"), "{'outcome':'cancelled','ref_id':'a'}");
        }
    }

    @Test
    void butNotAnotherOrderThatHasSinceTakenItsRootEvenWithTheSameTag() {
        try (Stream stream = north.stream("'generation':'1','session':128")) {
            String order = with(order(128, "I3", "a", "buy", "5", "1"), "'type':'new','attempt_tag':9");
            stream.sendAnything(with(order, "'deadline_ns':'1','resubmission':false"));
            stream.sendAnything(with(action(128, "b", "a"), "'type':'replace','attempt_tag':8," + EXPIRED));
            stream.sendAnything(with(order(128, "I3", "a", "buy", "6", "1"), "'type':'new','attempt_tag':9"));
            assertHas(nextAck(stream), "{'outcome':'rested'}");
            stream.sendAnything(with(action(128, "c", "b"), "'type':'cancel','attempt_tag':7,'request':'77'"));

            assertThat(answerTo(stream, "77").toString()).contains("ambiguous");
        }
    }

    @Test
    void overHttpAFailedIdMeansNothingAndTheAnswerSaysSo() {
        north.place(171, "I3", "a", "buy", "5", "1");
        north.post("/v1/orders/replace", with(action(171, "b", "a"), "'quantity':5,'price':'1.00001'"))
                .refuses(400, "price");
        north.post("/v1/orders/replace", with(action(171, "c", "b"), TERMS)).ok();
        north.place(171, "I3", "b", "buy", "5", "1");

        for (String failed : List.of("c", "never")) {
            assertThat(north.post("/v1/orders/cancel", action(171, "of-" + failed, failed))
                            .ok()
                            .get("note")
                            .asText())
                    .contains("no order was cancelled", "may still be open");
        }
        assertThat(south.get("/v1/orders?account=171").ok().get("orders")).hasSize(2);
    }

    @Test
    void aFirstIdTakesThePlaceOfAFailedOne() {
        south.place(108, "I3", "a", "buy", "5", "1");
        String cancel = with(action(108, "d", "c"), "'earlier_ids':['b'],'first_id':'a'");

        assertHas(north.post("/v1/orders/cancel", cancel).ok(), "{'outcome':'cancelled','ref_id':'a'}");
    }

    @Test
    void theEarliestIdThatIsGivenCountsWhoeverHasTakenTheOthers() {
        List.of("a", "y", "z").forEach(id -> south.place(109, "I3", id, "buy", "5", "1"));
        south.post("/v1/orders/replace", with(action(109, "b", "z"), TERMS)).ok();
        String byFirstId = with(action(109, "d", "b"), "'earlier_ids':['b','z'],'first_id':'a'");
        String byList = with(action(109, "e", "b"), "'earlier_ids':['z','y']");

        assertHas(north.post("/v1/orders/cancel", byFirstId).ok(), "{'outcome':'cancelled','ref_id':'a'}");
        assertHas(north.post("/v1/orders/cancel", byList).ok(), "{'outcome':'cancelled','ref_id':'y'}");
    }

    @Test
    void anInvalidOrderTakesTheIdOfAnInvalidReplaceOver() {
        try (Stream stream = north.stream("'generation':'1','session':170")) {
            stream.sendAnything(with(order(170, "I3", "a", "buy", "5", "1"), "'type':'new'"));
            stream.sendAnything(with(action(170, "b", "a"), "'type':'replace','quantity':5,'price':'1.00001'"));
            stream.sendAnything(with(order(170, "TYPO", "b", "buy", "5", "1"), "'type':'new'"));
            stream.sendAnything(with(action(170, "c", "b"), "'type':'cancel'"));

            assertHas(nextAck(stream), "{'outcome':'rested'}");
            assertHas(nextAck(stream), "{'outcome':'reserved','ref_id':'b'}");
        }
    }

    @Test
    void nothingOvertakesAnActionThatIsBeingLookedUp() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.write(RawSocket.post("/v1/orders/cancel", action(103, "c", "a"))
                    + RawSocket.post("/v1/orders", order(103, "I3", "a", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders", order(103, "I3", "b", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'account','account':103}"));
            assertThat(socket.response()).contains("\"outcome\":\"reserved\"");
            assertThat(socket.response()).doesNotContain("\"outcome\":\"rested\"");
            assertThat(socket.response()).contains("\"outcome\":\"rested\"");
            assertThat(socket.response()).contains("\"type\":\"mass_cancelled\",\"cancelled\":\"1\"");
        }
    }

    @Test
    void aWebSocketsCancelIsCarriedOutThoughItClosesAtOnce() throws IOException {
        south.place(104, "I3", "a", "buy", "5", "1");
        south.post("/v1/orders/replace", with(action(104, "b", "a"), TERMS)).ok();
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame("{'type':'logon','key':'key-1','session':4}").readThrough("logon_accepted");
            String cancel = with(action(104, "c", "b"), "'type':'cancel'").replace('\'', '"');
            socket.write("\u0081" + (char) (0x80 | cancel.length()) + "\0\0\0\0" + cancel + "\u0088\u0080\0\0\0\0");
            socket.rest();
        }
        TestVenue.await(
                () -> south.get("/v1/orders?account=104").ok().get("orders").isEmpty());
    }

    @Test
    void anotherFirmCanNeitherFollowAChainNorBendIt() {
        south.place(105, "I3", "a", "buy", "5", "1");
        south.post("/v1/orders/replace", with(action(105, "b", "a"), TERMS)).ok();
        rival.post("/v1/orders/cancel", action(105, "c", "b")).refuses(400, "not the firm's");
        rival.post("/v1/orders", order(105, "I3", "b", "buy", "1", "1")).refuses(400, "not the firm's");

        assertHas(north.post("/v1/orders/cancel", action(105, "c", "b")).ok(), "{'outcome':'cancelled'}");
    }

    @Test
    void aNewThatReusesTheIdOfAReplaceDoesNotHideItsChain() {
        south.place(106, "I3", "a", "buy", "5", "1");
        south.post("/v1/orders/replace", with(action(106, "b", "a"), TERMS)).ok();
        assertHas(north.place(106, "I3", "b", "buy", "5", "1"), "{'kind':'replace','repeat':true}");

        assertHas(north.post("/v1/orders/cancel", action(106, "c", "b")).ok(), "{'outcome':'cancelled'}");
    }

    @Test
    void norDoesOneThatIsStillInFlight() throws IOException {
        south.place(107, "I3", "a", "buy", "5", "1");
        south.post("/v1/orders/replace", with(action(107, "b", "a"), TERMS)).ok();
        try (var socket = new RawSocket(north.address())) {
            socket.write(RawSocket.post("/v1/orders", order(107, "I3", "b", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/cancel", action(107, "c", "b")));
            assertThat(socket.response()).contains("\"repeat\":true");
            assertThat(socket.response()).contains("\"outcome\":\"cancelled\"");
        }
    }

    private static JsonNode nextAck(Stream stream) {
        return stream.await(message -> message.get("type").asText().equals("ack"));
    }

    private static JsonNode nextAnswer(Stream stream) {
        return stream.await(message ->
                List.of("ack", "reject", "invalid").contains(message.get("type").asText()));
    }

    private static JsonNode answerTo(Stream stream, String request) {
        return stream.await(message -> message.path("request").asText().equals(request));
    }

    private static String action(int account, String id, String refId) {
        return "{'account':%d,'instrument':'I3','client_id':'%s','ref_id':'%s'}".formatted(account, id, refId);
    }
}
