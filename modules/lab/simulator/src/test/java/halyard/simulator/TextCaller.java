package halyard.simulator;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.Service;
import java.nio.charset.StandardCharsets;
import org.agrona.DirectBuffer;

/** One connection to a gateway's HTTP or FIX port, from its own site. Its JSON is written with single quotes. */
final class TextCaller implements LinkHandler {
    final StringBuilder heard = new StringBuilder();

    private final Link link;
    String key = SimulatedVenue.KEY;
    int nextFixNumber = 1;
    String fixTarget = "HALYARD";

    TextCaller(SimulatedVenue venue, Site site) {
        this(venue, site, Service.HTTP);
    }

    TextCaller(SimulatedVenue venue, Site site, Service service) {
        this(venue, site, service, site.ordinal());
    }

    /** From a zone of its own, it can be cut off alone. */
    TextCaller(SimulatedVenue venue, Site site, Service service, int zone) {
        link = venue.world
                .newLoop("caller", zone)
                .connect(venue.gateway(site).port(service).address(), Integer.MAX_VALUE, this);
    }

    void get(String target) {
        write("GET " + target + " HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\n\r\n");
    }

    void post(String path, String fields) {
        postTo("/v1/orders" + path, fields);
    }

    void postTo(String path, String fields) {
        String body = objectOf(fields);
        write("POST " + path + " HTTP/1.1\r\nAuthorization: Bearer " + key + "\r\nContent-Length: " + body.length()
                + "\r\n\r\n" + body);
    }

    void becomeWebSocket() {
        becomeWebSocket("/v1/stream");
    }

    void becomeWebSocket(String path) {
        write(String.join(
                "\r\n",
                "GET " + path + " HTTP/1.1",
                "Host: venue",
                "Upgrade: websocket",
                "Connection: Upgrade",
                "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==",
                "Sec-WebSocket-Version: 13",
                "",
                ""));
    }

    /** One text frame, with a two-byte length and a mask of zeros. */
    void sendMessage(String fields) {
        String padded = "%-256s".formatted(objectOf(fields));
        write("\u0081\u00fe\1\0\0\0\0\0" + padded);
    }

    /** Fields are parted by bars, here and in what it hears. */
    void sendFix(int session, String type, String fields) {
        String body = "35=%s|49=%d|56=%s|34=%d|52=20270101-00:00:00|%s|"
                .formatted(type, session, fixTarget, nextFixNumber++, fields);
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\1');
        write(message + "10=%03d\1".formatted(message.chars().sum() % 256));
    }

    void close() {
        link.close();
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        heard.append(frame.getStringWithoutLengthAscii(0, length).replace('\1', '|'));
    }

    @Override
    public void onClosed(Link closed) {}

    private static String objectOf(String fields) {
        return "{" + fields.replace('\'', '"') + "}";
    }

    private void write(String bytes) {
        link.claim(bytes.length()).putBytes(0, bytes.getBytes(StandardCharsets.ISO_8859_1));
        link.commit(bytes.length());
    }
}
