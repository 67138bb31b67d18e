package halyard.fix;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** QuickFIX/J with no logic. Addresses, paths and the key are put into the settings that it is given. */
final class StockInitiator extends ApplicationAdapter implements AutoCloseable {
    final List<Received> received = new CopyOnWriteArrayList<>();
    /** The session-level rejects that it sent. */
    final List<String> complaints = new CopyOnWriteArrayList<>();

    private final SocketInitiator initiator;
    private final Session session;

    StockInitiator(Path store, List<Address> hosts, SessionSettings settings) throws ConfigError {
        settings.setString("FileStorePath", store.toString());
        settings.setString("LogonTag", "554=" + TestVenue.ACME_KEY);
        for (int i = 0; i < hosts.size(); i++) {
            settings.setLong(
                    "SocketConnectPort" + (i == 0 ? "" : i), hosts.get(i).port());
        }
        initiator = new SocketInitiator(
                this,
                new FileStoreFactory(settings),
                settings,
                new SLF4JLogFactory(settings),
                new DefaultMessageFactory());
        initiator.start();
        session = initiator.getManagedSessions().get(0);
        await(session::isLoggedOn);
    }

    static SessionSettings published() throws ConfigError {
        var settings =
                new SessionSettings(RawClient.PUBLISHED.resolve("initiator.cfg").toString());
        settings.setString(
                "DataDictionary",
                RawClient.PUBLISHED.resolve("halyard-fix44.xml").toString());
        return settings;
    }

    /** QuickFIX/J's own handling of numbers and its own dictionary, under a name. */
    static SessionSettings defaults() throws ConfigError {
        String text = """
                [default]
                ConnectionType=initiator
                BeginString=FIX.4.4
                NonStopSession=Y
                HeartBtInt=1
                ReconnectInterval=1
                ValidateUserDefinedFields=N
                SocketConnectHost=127.0.0.1
                SocketConnectHost1=127.0.0.1
                SocketConnectHost2=127.0.0.1
                [session]
                SenderCompID=ACME
                TargetCompID=HALYARD
                """;
        return new SessionSettings(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
    }

    /** The fields are as for {@link RawClient#send}. */
    void send(String fields) {
        var message = new Message();
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            (parts[0].equals("35") ? message.getHeader() : message).setString(Integer.parseInt(parts[0]), parts[1]);
        }
        session.send(message);
    }

    /** The same for a message with groups, which the session's dictionary finds. */
    void sendWithGroups(String fields) throws InvalidMessage {
        session.send(new Message(RawClient.wrap(fields), session.getDataDictionary()));
    }

    /** Waits for the first message with these fields. */
    Received await(String fields) {
        List<String> wanted = List.of(fields.split("\\|", -1));
        await(() -> received.stream().anyMatch(message -> message.fields().containsAll(wanted)));
        return received.stream()
                .filter(message -> message.fields().containsAll(wanted))
                .findFirst()
                .orElseThrow();
    }

    @Override
    public void fromApp(Message message, SessionID id) {
        received.add(Received.of(message.toString()));
    }

    @Override
    public void toAdmin(Message message, SessionID id) {
        if (Received.of(message.toString()).get(35).equals("3")) {
            complaints.add(message.toString());
        }
    }

    @Override
    public void close() {
        initiator.stop(true);
    }

    private void await(BooleanSupplier condition) {
        for (long endMs = System.currentTimeMillis() + 30_000; !condition.getAsBoolean(); RawClient.pause(10)) {
            assertThat(System.currentTimeMillis())
                    .as("in time; it has %s", received)
                    .isLessThan(endMs);
        }
    }
}
