package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.adapter.Host;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import halyard.web.net.Peers;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Plays one client of a throwaway server on loopback, whose replicas never answer. That loads the server's classes. */
final class Rehearsal {
    private static final int PATIENCE_MS = 10_000;
    private static final String UPGRADE = """
            GET /v1/stream HTTP/1.1\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;
    private static final String ORDER =
            "{'type':'new','account':1,'instrument':'I1','client_id':'a','side':'buy','quantity':1,'price':1}";

    private Rehearsal() {}

    static void play() throws IOException {
        String key = UUID.randomUUID().toString();
        // A failure of the loop closes its sockets, and so shows here.
        try (ServerSocket replicas = listen();
                var loop = new NettyLoop("rehearsal", 0, failure -> {})) {
            var host = new Host("rehearsal", Site.NORTH, VenueWatch.fixed(venue(replicas, key)), failure -> {});
            host.logins().follow(DirectoryPlan.of(host.venue().current()), 0);
            Address address = freeAddress();
            loop.mute();
            loop.start(started -> WebServer.listen(host, loop, address, Peers.Limits.DEFAULT));
            try (var client = new Socket(address.host(), address.port())) {
                client.setSoTimeout(PATIENCE_MS);
                exchange(client, "GET /v1/depth HTTP/1.1\r\n\r\n", "invalid");
                exchange(client, UPGRADE, " 101 ");
                exchange(client, frame("{'type':'logon','key':'" + key + "','session':1}") + frame(ORDER), "reject");
            }
        }
    }

    private static void exchange(Socket client, String request, String awaited) throws IOException {
        client.getOutputStream().write(request.getBytes(ISO_8859_1));
        var heard = new StringBuilder();
        var piece = new byte[4096];
        while (heard.indexOf(awaited) < 0) {
            int length = client.getInputStream().read(piece);
            if (length < 0) {
                throw new EOFException("no answer had '" + awaited + "'");
            }
            heard.append(new String(piece, 0, length, ISO_8859_1));
        }
    }

    /** A text frame of under 126 bytes, masked with zeros. */
    private static String frame(String json) {
        return "\u0081" + (char) (0x80 | json.length()) + "\0\0\0\0" + json.replace('\'', '"');
    }

    private static Venue venue(ServerSocket replicas, String key) {
        List<EngineNode> engines = Arrays.stream(Site.values())
                .map(site -> new EngineNode(site.toString(), site, addressOf(replicas), List.of(0)))
                .toList();
        var firm = new Firm(1, "rehearsal", 1, 1, List.of(Firm.digestOf(key)));
        return new Venue(
                1, 1, engines, List.of(), List.of(new Instrument(1, "I1")), List.of(firm), Map.of(), Tuning.DEFAULT);
    }

    private static Address freeAddress() throws IOException {
        try (ServerSocket socket = listen()) {
            return addressOf(socket);
        }
    }

    private static ServerSocket listen() throws IOException {
        return new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    }

    private static Address addressOf(ServerSocket socket) {
        return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
    }
}
