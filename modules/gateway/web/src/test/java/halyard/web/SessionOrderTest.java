package halyard.web;

import static halyard.web.Caller.assertHas;
import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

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
