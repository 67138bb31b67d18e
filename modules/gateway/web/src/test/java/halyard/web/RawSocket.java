package halyard.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.runtime.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** For what a well-made HTTP client would never do. */
final class RawSocket implements AutoCloseable {
    static final String UPGRADE = """
            GET /v1/stream HTTP/1.1\r
            Connection: Upgrade\r
            Upgrade: websocket\r
            Sec-WebSocket-Version: 13\r
            Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
            \r
            """;

    private static final Pattern LENGTH = Pattern.compile("content-length: ([0-9]+)");

    private final Socket socket = new Socket();
    private final InputStream in;

    RawSocket(Address address) throws IOException {
        socket.setReceiveBufferSize(8192);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(address.host(), address.port()));
        in = new BufferedInputStream(socket.getInputStream());
    }

    static String get(String target) {
        return "GET " + target + " HTTP/1.1\r\nAuthorization: Bearer key-1\r\n\r\n";
    }

    static String post(String target, String json) {
        return "POST " + target + " HTTP/1.1\r\nAuthorization: Bearer key-1\r\nContent-Length: " + json.length()
                + "\r\n\r\n" + json.replace('\'', '"');
    }

    RawSocket write(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(ISO_8859_1));
        return this;
    }

    RawSocket shutOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    RawSocket upgrade() throws IOException {
        write(UPGRADE);
        response();
        return this;
    }

    RawSocket frame(String json) throws IOException {
        return write(framed(json));
    }

    /** A text frame, masked with zeros. */
    static String framed(String json) {
        int size = json.length();
        String length = size < 126 ? "" + (char) (0x80 | size) : "\u00fe" + (char) (size >> 8) + (char) (size & 0xFF);
        return "\u0081" + length + "\0\0\0\0" + json.replace('\'', '"');
    }

    /** One response's head and body. */
    String response() throws IOException {
        String head = readThrough("\r\n\r\n");
        Matcher length = LENGTH.matcher(head);
        return head + new String(in.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0), ISO_8859_1);
    }

    String readThrough(String end) throws IOException {
        var text = new StringBuilder();
        while (text.indexOf(end, text.length() - end.length()) < 0) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException("after: " + text.substring(Math.max(0, text.length() - 300)));
            }
            text.append((char) next);
        }
        return text.toString();
    }

    /** All that comes until the gateway closes or resets the connection. */
    String rest() throws IOException {
        try {
            return new String(in.readAllBytes(), ISO_8859_1);
        } catch (SocketException reset) {
            return "";
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
