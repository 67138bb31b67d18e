package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.client.HalyardClient;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SocketTest extends VenueTest {
    private static final String NEW = "'type':'new','request':'1'";
    private static final String FROM_START = "'cursors':[{'shard':0,'position':'0'},{'shard':1,'position':'0'}]";

    @Test
    void aBacklogHasPingsAllThroughIt() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame("{'type':'logon','key':'key-1','session':0}").readThrough("logon_accepted");
            // Asking keeps it from being pinged for silence.
            socket.write(RawSocket.framed("{'type':'instruments'}").repeat(200))
                    .frame("{'type':'instruments','request':777}");

            assertThat(socket.readThrough("\"request\":\"777\"").split("\u0089\0"))
                    .hasSizeGreaterThan(5)
                    .allMatch(between -> between.length() < 24 << 10);
        }
    }

    @Test
    void aDeferredStartIsFromTheFirstLogon() {
        String firstLogon;
        try (Stream first = north.stream("'session':178")) {
            firstLogon = first.await(message -> message.has("first_logon"))
                    .get("first_logon")
                    .asText();
            first.ask(with(order(178, "I17", "missed", "buy", "1", "1"), NEW));
        }
        try (Stream second = north.stream("'session':178,'defers_start':true")) {
            second.send("{'type':'start_from','clock_ns':'1','first_logon':'" + firstLogon + "'}");

            assertHas(second.next(), "{'client_id':'missed','report_number':'1'}");
        }
    }

    @Test
    void aCancelMayHaveADeadlineWhichIsIgnored() {
        north.place(177, "I17", "dated", "buy", "1", "1");
        try (Stream stream = north.session(177)) {
            String cancel = "{'type':'cancel','account':177,'instrument':'I17','client_id':'c','ref_id':'dated'}";

            assertHas(stream.ask(Caller.with(cancel, "'deadline_ns':'1'")), "{'outcome':'cancelled'}");
        }
    }

    @Test
    void actionsAndQueriesAreAnswered() {
        try (Stream stream = north.stream("'session':1")) {
            JsonNode ack = stream.ask(with(order(101, "ODD", "a", "buy", "0.5", "10.75"), NEW));
            assertHas(ack, "{'outcome':'rested','report_number':'1','shard':1,'repeat':false}");
            rival.place(201, "ODD", "b", "sell", "0.2", "10");
            assertHas(
                    stream.next(),
                    "{'type':'fill','maker':true,'price':'10.75','open_quantity':'0.300','report_number':'2'}");
            assertHas(
                    stream.ask(with(order(101, "ODD", "a", "buy", "0.5", "10.75"), NEW)),
                    "{'repeat':true,'report_number':'0'}");

            assertHas(stream.ask("{'type':'instruments'}").at("/instruments/0"), "{'tick':'0.01'}");
            String name = "'account':101,'instrument':'ODD','client_id':";
            assertHas(
                    stream.ask("{'type':'order_status','request':'9223372036854775807'," + name + "'a'}"),
                    "{'request':'9223372036854775807','status':'open','filled_quantity':'0.200'}");
            assertHas(
                    stream.ask("{'type':'open_orders','request':'3','instrument':'ODD'}")
                            .at("/orders/0"),
                    "{'session':1}");
            assertHas(
                    stream.ask("{'type':'depth','request':'4','instrument':'ODD'}")
                            .at("/bids/0"),
                    "{'quantity':'0.300'}");
            assertHas(
                    stream.ask("{'type':'trades','request':'5','instrument':'ODD'}")
                            .at("/trades/0"),
                    "{'taker_side':'sell'}");
            assertHas(
                    stream.ask("{'type':'replace'," + name + "'p','ref_id':'a','price':'9','quantity':'1'}"),
                    "{'open_quantity':'0.800'}");
            assertHas(
                    stream.ask("{'type':'reduce'," + name + "'r','ref_id':'a','quantity':'0.1'}"),
                    "{'open_quantity':'0.700'}");
            assertHas(stream.ask("{'type':'cancel'," + name + "'c','ref_id':'a'}"), "{'outcome':'cancelled'}");
        }
    }

    @Test
    void aSessionCanListOnlyItsOwnOrders() {
        try (Stream own = north.session(61);
                Stream other = north.session(62)) {
            own.ask(with(order(161, "I3", "own", "buy", "1", "1"), NEW));
            other.ask(with(order(161, "I3", "other", "buy", "1", "1"), NEW));

            assertThat(listedIds(own, "'own_session':true")).containsExactly("own");
        }
    }

    @Test
    void aSessionCanListItsOrdersOnTheShardOfAnInstrument() {
        try (Stream own = north.session(63)) {
            assertHas(own.ask(with(order(163, "I17", "own", "buy", "1", "1"), NEW)), "{'shard':0}");

            assertThat(listedIds(own, "'own_session':true,'instrument':'I5'")).containsExactly("own");
            assertThat(listedIds(own, "'own_session':true,'instrument':'I4'")).isEmpty();
        }
    }

    private static List<String> listedIds(Stream stream, String fields) {
        JsonNode part = stream.ask("{'type':'open_orders'," + fields + "}");
        assertHas(part, "{'type':'open_orders_part'}");
        var ids = new ArrayList<>(part.findValuesAsText("client_id"));
        while (!part.path("last").asBoolean()) {
            part = stream.next();
            ids.addAll(part.findValuesAsText("client_id"));
        }
        return ids;
    }

    @Test
    void aBadMessageIsRefusedAndTheConnectionGoesOn() {
        try (Stream stream = north.session(2)) {
            stream.sendAnything("{'colour':{'a':[1]},'type':'open_orders','request':7}");
            assertHas(stream.next(), "{'type':'invalid','request':'7'}");
            stream.sendAnything("{'quotes':[null,[{}]],'type':'mass_quote','request':8}");
            assertHas(stream.next(), "{'type':'invalid','request':'8'}");
            stream.sendAnything("[");
            assertHas(stream.next(), "{'type':'invalid','request':null}");
            assertHas(
                    stream.ask(with(order(102, "ODD", "a", "buy", "1", "0.3"), NEW)),
                    "{'request':'1','reason':'price: 0.3 is not a multiple of 0.25'}");
            assertHas(stream.ask(with(order(102, "I3", "a", "buy", "1", "3"), NEW)), "{'outcome':'rested'}");
        }
    }

    @Test
    void aConnectionThatCannotGoOnIsToldWhy() {
        assertClosed(new Caller(north.address(), "key-9").stream("'session':1"), "bad_key");
        assertClosed(north.stream("'venue_id':'1'"), "bad_cursor");
        assertClosed(north.stream("'cursors':[{'shard':2,'position':'0'}]"), "bad_cursor");
        Stream early = new Stream(north.address());
        early.send("{'type':'ping'}");
        assertClosed(early, "malformed");
        Stream binary = north.session(0);
        binary.socket.sendBinary(ByteBuffer.allocate(1), true).join();
        assertClosed(binary, "malformed");
        Stream large = north.session(0);
        large.sendAnything(" ".repeat(65_537));
        assertClosed(large, "malformed");
        try (Stream first = north.session(3);
                Stream second = north.session(3)) {
            first.ask(
                    "{'type':'new','account':101,'instrument':'I20','client_id':'first','side':'buy','quantity':'1','price':'1','time_in_force':'ioc'}");
            second.send("{'type':'barrier','request':'1','shard':0}");
            assertHas(second.await(message -> message.has("request")), "{'type':'barrier_passed','shard':0,'era':0}");
            assertHas(first.await(message -> message.has("cause")), "{'type':'close','cause':'superseded'}");
            assertHas(second.ask("{'type':'depth','instrument':'I20'}"), "{'bids':[]}");
        }
    }

    @Test
    void aLowerGenerationIsEndedWhicheverCameFirst() {
        try (Stream higher = logOnWithGeneration(2L << 32);
                Stream lower = logOnWithGeneration(1L << 32)) {
            assertHas(higher.ask("{'type':'barrier','request':'1','shard':1}"), "{'type':'barrier_passed'}");
            assertHas(lower.next(), "{'type':'later_generation','shard':1}");
            assertClosed(lower, "superseded");
        }
    }

    @Test
    void sharersAtOneGatewayBothTradeAndHearEachOther() {
        try (Stream one = north.stream("'session':31,'shares_session':true");
                Stream other = north.stream("'session':31,'shares_session':true")) {
            other.awaitHeartbeat(shard -> true); // Its reports start only from there.
            one.send(
                    "{'type':'new','account':101,'instrument':'I20','client_id':'shared','side':'buy','quantity':'1','price':'1','time_in_force':'ioc'}");
            assertHas(one.next(), "{'type':'ack','client_id':'shared','origin':'own'}");
            assertHas(other.next(), "{'type':'ack','client_id':'shared','origin':'other'}");
            assertHas(other.ask("{'type':'barrier','request':'1','shard':0}"), "{'type':'invalid'}");
        }
    }

    @Test
    void reportsResumeAtAnotherGatewayWithNoGapOrRepeat() {
        JsonNode ack;
        try (Stream stream = north.session(4)) {
            ack = stream.ask(with(order(104, "I4", "a", "sell", "10", "7"), NEW));
        }
        rival.place(204, "I4", "b1", "buy", "3", "7");
        rival.place(204, "I4", "b2", "buy", "4", "7");

        long position = ack.get("position").asLong();
        try (Stream stream = south.stream("'session':4,'cursors':[{'shard':1,'position':'" + (position - 1)
                + "','report_number':'1','era':0,'seen':'" + position + "'}]")) {
            assertHas(stream.next(), "{'type':'fill','report_number':'2','quantity':'3'}");
            assertHas(stream.next(), "{'type':'fill','report_number':'3','quantity':'4'}");
        }
    }

    @Test
    void theFeedStartsWithASnapshotAndResumesAtAnotherGateway() {
        north.place(105, "I5", "secret", "sell", "10", "7");
        String position;
        try (Stream stream = rival.session(0)) {
            assertHas(stream.ask("{'type':'subscribe','request':'1','instruments':['I5']}"), "{'type':'subscribed'}");
            JsonNode part = stream.await(message ->
                    message.path("last").asBoolean() && message.get("shard").asInt() == 0);
            assertHas(
                    part,
                    "{'orders':[{'instrument':'I5','order_id':'1','priority':'1','side':'sell','price':'7','quantity':'10'}]}");
            position = part.get("position").asText();
            assertHas(
                    stream.await(message -> message.get("type").asText().equals("feed_heartbeat")),
                    "{'sequences':[{'instrument':'I5','sequence':'1'}]}");
        }
        north.place(106, "I5", "b", "buy", "12", "8");

        try (Stream stream = venue.caller(Site.WEST, 2).session(0)) {
            stream.ask("{'type':'subscribe','instruments':['I5'],'snapshot':false,'cursors':[{'shard':0,'position':'"
                    + position + "'}]}");
            assertHas(
                    stream.next(),
                    "{'sequence':'2','events':[{'kind':'trade','order_id':'1','side':'sell','price':'7','trade_id':'5-2-0','quantity':'10'},"
                            + "{'kind':'add','order_id':'2','side':'buy','price':'8','quantity':'2'}]}");
        }
    }

    @Test
    void oneSessionServesHttpAWebSocketAndABinaryClientAtOnce() {
        var notices = new CopyOnWriteArrayList<String>();
        try (Stream stream = north.session(7);
                HalyardClient binary = HalyardClient.builder()
                        .gateway(
                                Site.NORTH,
                                venue.venue().gateways().get(0).address().toString())
                        .key("key-1")
                        .session(7)
                        .silence(Duration.ofSeconds(30))
                        .onNotice(notices::add)
                        .connect()) {
            north.post("/v1/orders", with(order(107, "I7", "h1", "buy", "1", "1"), "'session':7"))
                    .ok();
            south.post("/v1/orders", with(order(107, "I7", "h2", "buy", "1", "1"), "'session':7"))
                    .ok();
            binary.submit(Request.limit(107, "I7", "b", Side.BUY, 1, 1)).join();

            assertHas(stream.next(), "{'client_id':'h1','report_number':'1'}");
            assertHas(stream.next(), "{'client_id':'h2','report_number':'2'}");
            assertHas(stream.next(), "{'client_id':'b','report_number':'3'}");
            assertThat(notices).hasSize(1); // That it has connected.
        }
    }

    @Test
    void aFirmCanNeitherSeeNorTouchAnothersOrders() {
        try (Stream own = north.session(8)) {
            own.ask(with(order(108, "I8", "secret", "buy", "9", "50"), NEW));
            try (Stream other = rival.stream("'session':8," + FROM_START)) {
                String name = "'account':108,'instrument':'I8','client_id':";
                for (String request : new String[] {
                    with(order(108, "I8", "secret", "buy", "9", "50"), NEW),
                    "{'type':'cancel'," + name + "'c','ref_id':'secret'}",
                    "{'type':'order_status'," + name + "'secret'}",
                    "{'type':'open_orders','account':108}"
                }) {
                    assertThat(other.ask(request).path("reason").asText()).contains("not the firm's");
                }
                assertHas(other.ask("{'type':'open_orders','instrument':'I8'}"), "{'orders':[],'last':true}");
                other.send(with(order(208, "I8", "s", "sell", "1", "50"), NEW));
                assertHas(other.next(), "{'type':'ack','account':208,'report_number':'1'}");
                assertHas(other.next(), "{'type':'fill','account':208,'client_id':'s'}");
                assertHas(other.ask("{'type':'depth','instrument':'I8'}"), "{'type':'depth'}");
            }
            assertHas(own.next(), "{'type':'fill','client_id':'secret','open_quantity':'8'}");
        }
    }

    @Test
    void theVenuesOwnCancelsComeAsReports() {
        try (Stream stream = north.stream("'session':9,'cancel_on_disconnect_ms':500")) {
            stream.ask(with(order(109, "I9", "a", "buy", "1", "1"), NEW));
            stream.send("{'type':'mass_cancel','request':'2','client_id':'m','scope':'session','session':9}");
            assertHas(
                    stream.next(),
                    "{'client_id':null,'ref_id':'a','outcome':'cancelled','cancel_cause':'mass_cancel'}");
            assertHas(stream.next(), "{'type':'mass_cancelled','request':'2','cancelled':'1'}");
            stream.ask(with(order(109, "I9", "b", "buy", "1", "1"), NEW));
        }
        TestVenue.await(
                () -> north.get("/v1/orders?account=109").ok().get("orders").isEmpty());

        try (Stream stream = south.stream("'session':9,'cursors':[{'shard':0,'position':'0','report_number':'3'}]")) {
            assertHas(stream.next(), "{'ref_id':'b','cancel_cause':'disconnect'}");
        }
    }

    private Stream logOnWithGeneration(long generation) {
        Stream stream = north.stream("'session':37,'generation':'" + generation + "'");
        stream.awaitHeartbeat(shard -> true);
        return stream;
    }

    private static void assertClosed(Stream stream, String cause) {
        assertHas(stream.next(), "{'type':'close','cause':'" + cause + "'}");
        stream.close();
    }
}
