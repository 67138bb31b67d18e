package halyard.web;

import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SessionLimitTest extends VenueTest {
    private static final int SESSIONS_OF_A_FIRM = 1024;

    @Test
    void aFirmAtItsLimitCanStillCancelBlockAndList() throws IOException {
        var requests = new StringBuilder();
        for (int session = 1; session <= SESSIONS_OF_A_FIRM; session++) {
            // It opens a session, and is refused at once for its account.
            requests.append(RawSocket.post("/v1/orders/cancel", with(cancelOn(1), "'session':" + session)));
        }
        try (var socket = new RawSocket(north.address())) {
            socket.write(requests.toString());
            for (int i = 0; i < SESSIONS_OF_A_FIRM; i++) {
                assertThat(socket.response()).startsWith("HTTP/1.1 400");
            }
        }

        north.post("/v1/orders/mass_cancel", "{'client_id':'m','scope':'firm'}").ok();
        north.post("/v1/orders/cancel", cancelOn(101)).ok();
        north.post("/v1/risk", "{'client_id':'b','change':'block','account':101}")
                .ok();
        north.get("/v1/orders").ok();
    }

    private static String cancelOn(int account) {
        return "{'account':%d,'instrument':'I3','client_id':'c','ref_id':'none'}".formatted(account);
    }
}
