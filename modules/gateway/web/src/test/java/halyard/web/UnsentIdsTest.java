package halyard.web;

import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Amendments that name an action which this gateway has read, and the primary has not sequenced or never will. */
class UnsentIdsTest extends VenueTest {
    private static final String TERMS = "'price':2,'quantity':5";
    private static final int SESSIONS_OF_A_FIRM = 1024;

    @Test
    void aFirstIdPassesAReplaceThatWaitsBehindAMassCancelOnAnotherConnection() throws IOException {
        north.place(101, "I3", "a", "buy", "5", "1");
        try (var one = new RawSocket(north.address());
                var other = new RawSocket(north.address())) {
            // The replace starts only after four answers, and the cancel needs just a lookup.
            venue.freeze(Site.values());
            one.write(RawSocket.post("/v1/orders", order(102, "I3", "x", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'account','account':102}")
                    + RawSocket.post("/v1/orders", order(102, "I3", "y", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/mass_cancel", "{'client_id':'n','scope':'account','account':102}")
                    + RawSocket.post("/v1/orders/replace", with(action(101, "b", "a"), TERMS)));
            LockSupport.parkNanos(50_000_000);
            other.write(RawSocket.post("/v1/orders/cancel", with(action(101, "c", "b"), "'first_id':'a'")));
            LockSupport.parkNanos(50_000_000);
            venue.thaw();

            assertThat(other.response()).contains("\"outcome\":\"cancelled\"");
        }
    }

    @Test
    void andOneThatWasRejectedForWantOfASession() throws IOException {
        rival.place(201, "I3", "a", "buy", "5", "1");
        var requests = new StringBuilder();
        for (int session = 1; session <= SESSIONS_OF_A_FIRM; session++) {
            // It opens a session, and is refused at once for its account.
            requests.append(RawSocket.post("/v1/orders/cancel", with(action(1, "x", "y"), "'session':" + session)));
        }
        String amendments = RawSocket.post(
                        "/v1/orders/replace",
                        with(action(201, "b", "a"), TERMS + ",'session':2000,'resubmission':false"))
                + RawSocket.post("/v1/orders/cancel", with(action(201, "c", "b"), "'session':1,'first_id':'a'"));
        try (var socket = new RawSocket(north.address())) {
            socket.write(requests.toString().replace("key-1", "key-2"));
            for (int i = 0; i < SESSIONS_OF_A_FIRM; i++) {
                socket.response();
            }
            // Only now, or a slow gateway would shed the replace for the pipeline before it, and close the connection.
            socket.write(amendments.replace("key-1", "key-2"));

            assertThat(socket.response()).startsWith("HTTP/1.1 429").contains("\"retry_after_ms\":1000");
            assertThat(socket.response()).contains("\"outcome\":\"cancelled\"");
        }
    }

    @Test
    void aReduceIsNotShedBehindTheRepeatOfAnOldOrder() throws IOException {
        int epoch = south.place(103, "I3", "a", "buy", "5", "1").get("epoch").asInt();
        venue.freeze(Site.owning(epoch));
        Caller west = venue.caller(Site.WEST, 1);
        TestVenue.await(() ->
                west.post("/v1/orders/cancel", action(104, "probe", "none")).status() == 200);
        try (var socket = new RawSocket(west.address())) {
            socket.write(RawSocket.post("/v1/orders", order(103, "I3", "a", "buy", "5", "1"))
                    + RawSocket.post("/v1/orders/reduce", with(action(103, "r", "a"), "'quantity':1")));

            assertThat(socket.response()).contains("\"repeat\":true");
            assertThat(socket.response()).contains("\"open_quantity\":\"4\"");
        } finally {
            venue.thaw();
            venue.awaitPrimaries();
        }
    }

    private static String action(int account, String id, String refId) {
        return "{'account':%d,'instrument':'I3','client_id':'%s','ref_id':'%s'}".formatted(account, id, refId);
    }
}
