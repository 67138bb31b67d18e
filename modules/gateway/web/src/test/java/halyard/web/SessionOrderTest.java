package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class SessionOrderTest extends VenueTest {
    @Test
    void aPipelinedMassCancelKeepsItsPlace() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            for (int round = 0; round < 10; round++) {
                String session = "'session':" + (100 + round);
                String all = "{'client_id':'all" + round + "','scope':'account','account':101}";
                socket.write(RawSocket.post("/v1/orders", with(buy(101, "before" + round), session))
                        + RawSocket.post("/v1/orders/mass_cancel", all)
                        + RawSocket.post("/v1/orders", buy(101, "after" + round)));

                assertThat(socket.response()).contains("\"outcome\":\"rested\"", "\"repeat\":false");
                assertThat(socket.response()).contains("\"mass_cancelled\"");
                assertThat(socket.response()).contains("\"outcome\":\"rested\"");
                assertThat(statusOf(101, "before" + round)).isEqualTo("cancelled");
                assertThat(statusOf(101, "after" + round)).isEqualTo("open");
            }
        }
    }

    @Test
    void aPipelinedMassCancelWaitsForQueriesAndCancels() throws IOException {
        north.post("/v1/orders", buy(105, "listed")).ok();
        north.post("/v1/orders", buy(105, "single")).ok();
        String status = RawSocket.get("/v1/orders/status?instrument=I3&account=105&client_id=listed");
        String cancel = "{'account':105,'instrument':'I3','client_id':'c','ref_id':'single','session':64500}";
        try (var socket = new RawSocket(north.address())) {
            socket.write(status.repeat(10)
                    + RawSocket.get("/v1/orders?account=105")
                    + RawSocket.post("/v1/orders/cancel", cancel)
                    + massCancel(105));

            for (int i = 0; i < 10; i++) {
                assertThat(socket.response()).contains("\"status\":\"open\"");
            }
            assertThat(socket.response()).contains("\"listed\"");
            assertThat(socket.response()).contains("\"outcome\":\"cancelled\"");
            assertThat(socket.response()).contains("\"mass_cancelled\"");
            assertThat(statusOf(105, "listed")).isEqualTo("cancelled");
        }
    }

    @Test
    void aMassCancelBehindQueriesOutlivesItsConnection() throws IOException {
        north.post("/v1/orders", buy(106, "left")).ok();
        try (var socket = new RawSocket(north.address())) {
            socket.write(RawSocket.get("/v1/orders?account=106").repeat(10) + massCancel(106));
        }

        TestVenue.await(() -> statusOf(106, "left").equals("cancelled"));
    }

    @Test
    void anOrderOverHttpLeavesCancelOnDisconnectOn() {
        try (Stream guarded = north.stream("'session':7,'cancel_on_disconnect_ms':2000")) {
            guarded.awaitHeartbeat(shard -> true);
            assertHas(guarded.ask(with(buy(102, "guarded"), "'type':'new'")), "{'outcome':'rested'}");
        }

        for (int i = 0; i < 20; i++) {
            south.post("/v1/orders", with(buy(102, "http" + i), "'session':7")).ok();
        }

        TestVenue.await(() -> statusOf(102, "guarded").equals("cancelled"));
    }

    @Test
    void whatAFrozenGatewayHadNotReadIsNotSequencedBehindTheNextConnection() {
        try (Stream old = south.session(8);
                Stream next = north.session(8)) {
            assertHas(old.ask(with(buy(103, "order"), "'type':'new'")), "{'outcome':'rested'}");
            assertHas(next.next(), "{'client_id':'order'}");
            venue.freezeServer(Site.SOUTH);
            try {
                old.send(with(buy(103, "first"), "'type':'new','request':'1','deadline_ns':'900000000000000000'"));
                assertHas(next.ask(with(buy(103, "second"), "'type':'new'")), "{'client_id':'second'}");
            } finally {
                venue.thaw();
            }

            assertHas(
                    old.await(message -> message.has("cause") && !message.has("request")),
                    "{'type':'close','cause':'superseded'}");
            assertHas(next.ask(with(buy(103, "first"), "'type':'new'")), "{'client_id':'first','repeat':false}");
        }
    }

    @Test
    void aCancelIgnoresItsDeadlineAndAReduceObeysIt() {
        String late = "{'account':104,'instrument':'I3','ref_id':'order','deadline_ns':'1'}";
        try (Stream stream = north.session(9)) {
            stream.ask(with(buy(104, "order"), "'type':'new'"));

            assertHas(stream.ask(with(late, "'type':'reduce','client_id':'r','quantity':'1'")), "{'cause':'overload'}");
            assertHas(stream.ask(with(late, "'type':'cancel','client_id':'c'")), "{'outcome':'cancelled'}");
        }
    }

    private static String massCancel(int account) {
        return RawSocket.post(
                "/v1/orders/mass_cancel",
                "{'client_id':'m" + account + "','scope':'account','account':" + account + "}");
    }

    private static String buy(int account, String id) {
        return order(account, "I3", id, "buy", "5", "1");
    }

    private String statusOf(int account, String id) {
        return north.get("/v1/orders/status?instrument=I3&account=" + account + "&client_id=" + id)
                .ok()
                .get("status")
                .asText();
    }
}
