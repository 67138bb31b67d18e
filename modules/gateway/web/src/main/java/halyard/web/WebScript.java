package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.adapter.WarmUpScript;
import halyard.orders.Action;
import halyard.venue.Instrument;
import halyard.web.json.JsonOut;
import halyard.web.json.Names;
import halyard.web.json.Requests;
import java.util.List;

/** The warm-up's clients of the web port. */
interface WebScript extends WarmUpScript {
    @Override
    default String markOfAnswers() {
        return "{\"type\"";
    }

    @Override
    default boolean playsWithoutShards() {
        return true;
    }

    record OfHttp(String key) implements WebScript {
        @Override
        public List<String> greetings() {
            return List.of("GET /v1/depth HTTP/1.1\r\nHost: gateway\r\n\r\n");
        }

        @Override
        public String request(Action action, Instrument instrument, boolean resubmission) {
            String body = textOf(Requests.write(JsonOut.start(), action, instrument, resubmission));
            return "POST /v1/orders" + (action.hasRef() ? "/" + Names.of(action.kind) : "")
                    + " HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer " + key + "\r\nContent-Length: "
                    + body.length() + "\r\n\r\n" + body;
        }
    }

    record OfSocket(List<String> greetings) implements WebScript {
        private static final String UPGRADE = """
                GET /v1/%s HTTP/1.1\r
                Connection: Upgrade\r
                Upgrade: websocket\r
                Sec-WebSocket-Version: 13\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                \r
                """;

        static OfSocket trader(String key, int session) {
            return new OfSocket(List.of(UPGRADE.formatted("stream"), logon(key, session)));
        }

        static OfSocket subscriber(String key, List<String> symbols) {
            return new OfSocket(List.of(
                    UPGRADE.formatted("stream"),
                    logon(key, 0),
                    frame(withList(JsonOut.of("subscribe"), "instruments", symbols))));
        }

        static OfSocket viewer(String key, List<String> symbols) {
            JsonOut watch = withList(JsonOut.of("watch").text("key", key), "instruments", symbols);
            return new OfSocket(List.of(
                    UPGRADE.formatted("market"),
                    frame(withList(watch, "channels", List.of("top", "depth", "trades")))));
        }

        private static String logon(String key, int session) {
            return frame(JsonOut.of("logon").text("key", key).integer("session", session));
        }

        private static JsonOut withList(JsonOut out, String name, List<String> items) {
            items.forEach(out.array(name)::item);
            return out.end();
        }

        @Override
        public String request(Action action, Instrument instrument, boolean resubmission) {
            JsonOut out = JsonOut.of(Names.of(action.kind)).wide("request", 1);
            return frame(Requests.write(out, action, instrument, resubmission));
        }

        /** A text frame of under 64 KiB, masked with zeros. */
        private static String frame(JsonOut message) {
            String json = textOf(message);
            int length = json.length();
            String size = length < 126
                    ? String.valueOf((char) (0x80 | length))
                    : "\u00FE" + (char) (length >> 8) + (char) (length & 0xFF);
            return "\u0081" + size + "\0\0\0\0" + json;
        }
    }

    private static String textOf(JsonOut message) {
        return new String(message.finish(), ISO_8859_1);
    }
}
