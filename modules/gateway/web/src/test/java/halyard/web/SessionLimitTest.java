package halyard.web;

import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SessionLimitTest extends VenueTest {
    private static final int SESSIONS_OF_A_FIRM = 1024;
    private static final String QUOTES = "/v1/quotes";
    private static final String FIRST_ATTEMPT = "'resubmission':false";

    @Test
    void aFirmAtItsLimitCanStillCancelBlockAndListAndItsResubmissionsStayInDoubt() throws IOException {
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

        // Only a primary may say OVERLOAD to a resubmission.
        String cancel = with(cancelOn(101), "'session':2000");
        String quotes = "{'account':101,'client_id':'q','session':2000,'quotes':[{'instrument':'I3'}]}";
        assertThat(north.post("/v1/orders/cancel", cancel).status()).isEqualTo(504);
        assertThat(north.post(QUOTES, quotes).status()).isEqualTo(504);
        assertThat(north.post("/v1/orders/cancel", with(cancel, FIRST_ATTEMPT)).status())
                .isEqualTo(429);
        assertThat(north.post(QUOTES, with(quotes, FIRST_ATTEMPT)).status()).isEqualTo(429);
    }

    private static String cancelOn(int account) {
        return "{'account':%d,'instrument':'I3','client_id':'c','ref_id':'none'}".formatted(account);
    }
}
