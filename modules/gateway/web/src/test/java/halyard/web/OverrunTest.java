package halyard.web;

import static halyard.web.Caller.order;
import static halyard.web.Caller.with;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Clients that write orders as fast as their sockets take them, which no gateway reads as fast. */
class OverrunTest extends VenueTest {
    private static final String ORDER = with(order(101, "I3", "a", "buy", "1", "1"), "'resubmission':false");
    private static final String LOGON = "{'type':'logon','key':'key-1','session':%d}";

    @Test
    void anHttpConnectionEndsWithAReject() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            BooleanSupplier isFlooding = flood(socket, RawSocket.post("/v1/orders", ORDER), 20);
            String response = socket.response();
            while (!response.contains("connection: close") && isFlooding.getAsBoolean()) {
                response = socket.response();
            }

            assertThat(response).startsWith("HTTP/1.1 429").contains("connection: close");
        }
    }

    @Test
    void aWebSocketIsClosed() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame(LOGON.formatted(1)).readThrough("logon_accepted");

            assertThat(endOfFlood(socket, "'type':'new'", 20)).contains("\"unavailable\"", "sends faster");
        }
    }

    @Test
    void butNotWhileItsOrdersAreReadBeforeTheirDeadlines() throws IOException {
        try (var socket = new RawSocket(north.address())) {
            socket.upgrade().frame(LOGON.formatted(2)).readThrough("logon_accepted");

            assertThat(endOfFlood(socket, "'type':'new','deadline_ns':'900000000000000000'", 3))
                    .isEmpty();
        }
    }

    /** The end of the `close` message, or nothing if the flood was over first. */
    private static String endOfFlood(RawSocket socket, String fields, int seconds) throws IOException {
        // Most of it needs no answer, or the test would be closed for reading too slowly.
        String orderAmongPings = RawSocket.framed("{'type':'ping'}").repeat(50) + RawSocket.framed(with(ORDER, fields));
        BooleanSupplier isFlooding = flood(socket, orderAmongPings, seconds);
        while (isFlooding.getAsBoolean()) {
            String message = socket.readThrough("}");
            if (message.contains("\"type\":\"close\"")) {
                return message;
            }
        }
        return "";
    }

    private static BooleanSupplier flood(RawSocket socket, String request, int seconds) {
        long endNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
        String block = request.repeat(10_000);
        var writer = new Thread(() -> {
            try {
                while (true) {
                    socket.write(block);
                }
            } catch (IOException closed) {
                // By the gateway or by the test.
            }
        });
        writer.start();
        return () -> System.nanoTime() < endNs;
    }
}
