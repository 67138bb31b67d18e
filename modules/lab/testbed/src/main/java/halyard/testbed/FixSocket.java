package halyard.testbed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.Service;
import java.io.IOException;
import java.net.Socket;
import java.util.Objects;
import java.util.Scanner;
import java.util.stream.Stream;

/** A bare FIX session of the first firm. */
final class FixSocket implements AutoCloseable {
    private final Socket socket;
    private final Scanner input;
    private final int session;
    private int sent;

    FixSocket(ClusterFolder cluster, Site site, int session) throws IOException {
        Address address = Objects.requireNonNull(cluster.venue().gateways().stream()
                .filter(node -> node.site() == site)
                .findFirst()
                .orElseThrow()
                .services()
                .get(Service.FIX));
        this.session = session;
        socket = new Socket(address.host(), address.port());
        socket.setSoTimeout(10_000);
        input = new Scanner(socket.getInputStream(), ISO_8859_1).useDelimiter("\u000110=");
        send(
                "A",
                "98=0|108=30|141=Y|554=" + cluster.keyOf(cluster.venue().firms().get(0)));
        next("|35=A|");
    }

    void send(String type, String fields) throws IOException {
        String body = "35=%s|49=%d|56=HALYARD|34=%d|52=20270101-00:00:00|%s|".formatted(type, session, ++sent, fields);
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        socket.getOutputStream()
                .write((message + "10=%03d\u0001".formatted(message.chars().sum() % 256)).getBytes(ISO_8859_1));
    }

    /** The next message that has one of these fields. It throws if none comes. */
    String next(String... fields) {
        while (true) {
            String message = input.next().replace('\u0001', '|') + "|";
            if (Stream.of(fields).anyMatch(message::contains)) {
                return message;
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
