package halyard.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/**
 * Sends FIX as it is told to, right or wrong. QuickFIX/J validates all that comes back against the published dictionary,
 * and against its own for FIX 4.4 with the venue's tags let through.
 */
public final class RawClient implements AutoCloseable {
    static final Path PUBLISHED = Path.of(System.getProperty("halyard.root"), "docs", "fix");

    static final String TIME = "20270105-06:00:00.000";

    /** Gives each message its SendingTime. */
    Supplier<String> clock = () -> TIME;

    private static final List<DataDictionary> DICTIONARIES = dictionaries();

    /** The next MsgSeqNum. */
    long number = 1;

    public final int session;
    String sender;
    String target = "HALYARD";
    boolean confirms = true;

    private final Socket socket;
    private final InputStream in;

    public RawClient(Address address, int session) {
        this(SocketFactory.getDefault(), address, session);
    }

    RawClient(SocketFactory sockets, Address address, int session) {
        this.session = session;
        sender = Integer.toString(session);
        try {
            socket = sockets.createSocket(address.host(), address.port());
            socket.setSoTimeout(20_000);
            socket.setTcpNoDelay(true);
            in = new BufferedInputStream(socket.getInputStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static RawClient loggedOn(Address address, String key, int session) {
        return loggedOn(SocketFactory.getDefault(), address, key, session);
    }

    /** It tries again while the venue has no primaries yet. */
    static RawClient loggedOn(SocketFactory sockets, Address address, String key, int session) {
        for (long endMs = System.currentTimeMillis() + 30_000; ; pause(100)) {
            try {
                var client = new RawClient(sockets, address, session);
                client.logOn(key, "141=Y").has("35=A");
                return client;
            } catch (UncheckedIOException | AssertionError e) {
                if (System.currentTimeMillis() > endMs) {
                    throw e;
                }
            }
        }
    }

    static void pause(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public static String order(String id, int account, String symbol, String side, String quantity, String price) {
        return "35=D|11=%s|1=%d|55=%s|54=%d|38=%s|40=2|44=%s"
                .formatted(id, account, symbol, side.equals("buy") ? 1 : 2, quantity, price);
    }

    public Received logOn(String key, String more) {
        return ask("35=A|98=0|108=30|554=" + key + "|" + more);
    }

    /** The fields start with the MsgType, and leave the rest of the header out. */
    String frame(String fields) {
        String header = "|49=" + sender + "|56=" + target + "|34=" + number++ + "|52=" + clock.get()
                + (fields.contains("|43=Y") && !fields.contains("|122=") ? "|122=" + TIME : "");
        return wrap(fields.replaceFirst("^[^|]*", "$0" + header));
    }

    /** The fields have the whole header, but for BeginString and BodyLength. */
    static String wrap(String fields) {
        String body = fields + "|";
        String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return text + String.format(Locale.ROOT, "10=%03d\u0001", text.chars().sum() % 256);
    }

    void sendBytes(String bytes) {
        try {
            socket.getOutputStream().write(bytes.getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void send(String fields) {
        sendBytes(frame(fields));
    }

    /** Like a careful client, it sends a request again after a retryable reject. */
    public Received ask(String fields) {
        for (int tries = 0; ; tries++) {
            send(fields);
            Received answer = next();
            if (answer.get(20020).isEmpty() || tries == 100) {
                return answer;
            }
            pause(50);
        }
    }

    /** The next message but for idle heartbeats, and test requests, which it answers if it {@link #confirms}. */
    public Received next() {
        while (true) {
            Received message = nextOfAnyType();
            if (message.get(35).equals("1")) {
                if (confirms) {
                    send("35=0|112=" + message.get(112));
                }
            } else if (!message.get(35).equals("0") || !message.get(112).isEmpty()) {
                return message;
            }
        }
    }

    Received nextOfAnyType() {
        String wire = readFrame();
        validate(wire);
        return Received.of(wire);
    }

    /** Much quicker, since no dictionary reads it. */
    Received nextUnchecked() {
        return Received.of(readFrame());
    }

    /** Reads the answers to so many orders that fill at once, and returns how many were not rejected. */
    int countFills(int orders) {
        int fills = 0;
        for (int answered = 0; answered < orders; ) {
            Received message = nextUnchecked();
            fills += message.get(150).equals("F") ? 1 : 0;
            answered += message.get(150).equals("F") || message.get(35).equals("j") ? 1 : 0;
        }
        return fills;
    }

    void skip(int messages) {
        for (int i = 0; i < messages; i++) {
            readFrame();
        }
    }

    private String readFrame() {
        var wire = new StringBuilder();
        try {
            while (wire.length() < 8 || wire.indexOf("\u000110=", wire.length() - 8) != wire.length() - 8) {
                int next = in.read();
                if (next < 0) {
                    throw new EOFException("the gateway closed the connection");
                }
                wire.append((char) next);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return wire.toString();
    }

    public void expectNothingMore() {
        String id = UUID.randomUUID().toString();
        ask("35=1|112=" + id).has("35=0|112=" + id);
    }

    void expectClosed() throws IOException {
        assertThat(in.read()).isEqualTo(-1);
    }

    public void logOut() {
        ask("35=5").has("35=5");
        close();
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void validate(String wire) {
        try {
            // Only the published one has the venue's own messages, which come only on request.
            int count = wire.contains("\u000135=U") ? 1 : 2;
            for (DataDictionary dictionary : DICTIONARIES.subList(0, count)) {
                dictionary.validate(new Message(wire, dictionary, true));
            }
        } catch (Exception e) {
            throw new IllegalStateException("a dictionary refuses " + Received.of(wire), e);
        }
    }

    private static List<DataDictionary> dictionaries() {
        try {
            var stock = new DataDictionary("FIX44.xml");
            stock.setCheckUserDefinedFields(false);
            return List.of(
                    new DataDictionary(PUBLISHED.resolve("halyard-fix44.xml").toString()), stock);
        } catch (ConfigError e) {
            throw new IllegalStateException(e);
        }
    }
}
