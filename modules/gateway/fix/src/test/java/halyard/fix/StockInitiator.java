package halyard.fix;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import quickfix.ApplicationAdapter;
import quickfix.ConfigError;
import quickfix.DefaultMessageFactory;
import quickfix.FileStoreFactory;
import quickfix.Message;
import quickfix.SLF4JLogFactory;
import quickfix.Session;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.SocketInitiator;

/** QuickFIX/J with the published settings file. Only addresses, paths and the key differ, and it has no logic. */
final class StockInitiator extends ApplicationAdapter implements AutoCloseable {
    final List<Received> received = new CopyOnWriteArrayList<>();
    /** The session-level rejects that it sent. */
    final List<String> complaints = new CopyOnWriteArrayList<>();

    private final SocketInitiator initiator;
    private final Session session;

    StockInitiator(Path store, List<Address> hosts) throws ConfigError {
        var settings =
                new SessionSettings(RawClient.PUBLISHED.resolve("initiator.cfg").toString());
        settings.setString(
                "DataDictionary",
                RawClient.PUBLISHED.resolve("halyard-fix44.xml").toString());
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

    /** The fields are as for {@link RawClient#send}. */
    void send(String fields) {
        var message = new Message();
        for (String field : fields.split("\\|", -1)) {
            String[] parts = field.split("=", 2);
            (parts[0].equals("35") ? message.getHeader() : message).setString(Integer.parseInt(parts[0]), parts[1]);
        }
        session.send(message);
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
