package halyard.monitor;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** The answer to one HTTP request. */
@SuppressWarnings("ArrayRecordComponent") // Replies are never compared or changed.
record Reply(HttpResponseStatus status, Map<String, String> headers, byte[] body) {
    static final Reply OK = text(HttpResponseStatus.OK, "ok");

    static Reply of(String contentType, byte[] body) {
        return new Reply(HttpResponseStatus.OK, Map.of("Content-Type", contentType), body);
    }

    static Reply text(HttpResponseStatus status, String line) {
        return new Reply(
                status,
                Map.of("Content-Type", "text/plain; charset=utf-8"),
                (line + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Anyone may ask, so it gives no reason. */
    static Reply readiness(boolean ready) {
        return ready ? OK : text(HttpResponseStatus.SERVICE_UNAVAILABLE, "not ready");
    }

    Reply with(String header, String value) {
        var more = new HashMap<>(headers);
        more.put(header, value);
        return new Reply(status, more, body);
    }
}
