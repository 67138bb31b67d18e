package halyard.load.dialect;

import halyard.client.Cursors;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.io.IOException;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/**
 * Carries a load over another protocol than the binary one. It stands in for the client library's connection, so the
 * pacing, retries, choice of gateway, figures and record stay the same. A module names it in {@code META-INF/services}.
 */
public interface Dialect {
    /** One connection to make, at the gateway's address for {@link #service}. Session 0 sends no actions. */
    record Logon(
            NettyLoop loop,
            Venue venue,
            Address address,
            String key,
            int session,
            List<Cursors.Shard> cursors,
            boolean defersStart) {}

    static Dialect named(String name) {
        List<Dialect> all = ServiceLoader.load(Dialect.class).stream()
                .map(ServiceLoader.Provider::get)
                .toList();
        String names = all.stream().map(Dialect::name).sorted().collect(Collectors.joining(", "));
        return all.stream()
                .filter(dialect -> dialect.name().equalsIgnoreCase(name))
                .findAny()
                .orElseThrow(
                        () -> new IllegalArgumentException("there is no interface '" + name + "'; there are " + names));
    }

    String name();

    Service service();

    /**
     * Whether it carries the public feed, and heartbeats with the streams' positions. If not, session 0 stays on the
     * binary protocol, and a run ends without waiting for the last reports.
     */
    boolean hasStreams();

    /** Gives a throwaway venue in this process, and its key, to a run that gets the dialect's code compiled. */
    void rehearse(BiConsumer<Venue, String> run) throws IOException;

    /** Starts to connect and log on. All calls, both ways, are on the loop's thread, and none comes back inside this. */
    Conversation open(Logon logon, Answers answers);
}
