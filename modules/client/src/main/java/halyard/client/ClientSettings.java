package halyard.client;

import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.util.List;

/**
 * How a client connects and behaves. Start from {@link #of}.
 *
 * @param session the session's durable name within the firm; with 0 there are only queries and the feed
 * @param window the most actions without a final answer; cancels may take an eighth more
 * @param patienceNs how long after its submission an action or mass cancel has ended, as unknown if need be
 * @param silenceNs the silence after which a gateway counts as lost
 * @param cursors where the report stream resumes
 * @param farSite the one that is far from the other two
 */
public record ClientSettings(
        List<GatewayAddress> gateways,
        Site home,
        String key,
        int session,
        int window,
        Retries retries,
        long patienceNs,
        long silenceNs,
        Cursors cursors,
        Site farSite) {

    /** A third of a second at 200,000 actions a second. Memory is taken only as the window fills. */
    public static final int DEFAULT_WINDOW = 1 << 16;

    public static final int MAX_WINDOW = 1 << 22;
    /** A patience that never runs out. */
    public static final long FOREVER = Long.MAX_VALUE / 4;

    /** The promised 2 seconds, less some slack for a busy thread. */
    public static final long DEFAULT_PATIENCE_NS = 1_900_000_000L;

    /** What an order that is sequenced at its deadline may need for its ack. */
    private static final long LAST_LEG_NS = 400_000_000;

    private static final long LEAST_QUERY_PATIENCE_NS = 30_000_000_000L;
    static final long DEFAULT_SILENCE_NS = 300_000_000;
    static final long HEARTBEAT_NS = 100_000_000;
    private static final int MAX_KEY_LENGTH = 1024;

    public ClientSettings {
        gateways = List.copyOf(gateways);
        require(!gateways.isEmpty(), "a client needs at least one gateway");
        require(!key.isEmpty() && key.length() <= MAX_KEY_LENGTH, "the key must be 1 to 1024 characters");
        require(session >= 0 && session <= SessionKey.MAX_NUMBER, "the session must be 0 to 65535");
        require(window >= 1 && window <= MAX_WINDOW, "the window must be 1 to " + MAX_WINDOW);
        require(patienceNs > 0, "the patience must be above zero");
        require(silenceNs > HEARTBEAT_NS, "the silence must be longer than the 100 ms between heartbeats");
        patienceNs = Math.min(patienceNs, FOREVER);
        silenceNs = Math.min(silenceNs, FOREVER);
    }

    public static ClientSettings of(List<GatewayAddress> gateways, Site home, String key, int session) {
        return new ClientSettings(
                gateways,
                home,
                key,
                session,
                DEFAULT_WINDOW,
                Retries.IN_DOUBT,
                DEFAULT_PATIENCE_NS,
                DEFAULT_SILENCE_NS,
                Cursors.NONE,
                Site.WEST);
    }

    public ClientSettings withWindow(int window) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    public ClientSettings withRetries(Retries retries) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    public ClientSettings withPatienceNs(long patienceNs) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    public ClientSettings withSilenceNs(long silenceNs) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    public ClientSettings withCursors(Cursors cursors) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    public ClientSettings withFarSite(Site farSite) {
        return new ClientSettings(
                gateways, home, key, session, window, retries, patienceNs, silenceNs, cursors, farSite);
    }

    /** How long after its submission a new order or replace may still be sequenced: 1.5 s by default. */
    public long orderLifeNs() {
        return patienceNs - Math.min(LAST_LEG_NS, patienceNs / 4);
    }

    /** For a logon that only asks how a gateway is. */
    ClientSettings ofProbe() {
        return of(gateways, home, key, 0).withSilenceNs(silenceNs);
    }

    /** A late answer to a query does no harm, and a long list takes its time. */
    long queryPatienceNs() {
        return Math.max(patienceNs, LEAST_QUERY_PATIENCE_NS);
    }

    /** 0 for the home site, 1 for the nearest and 2 for the last. */
    int rankOf(Site site) {
        boolean isNearest = home == farSite ? site == home.nearest() : site != farSite;
        return site == home ? 0 : isNearest ? 1 : 2;
    }

    /** Leaves the key out, so that it can't end up in a log. */
    @Override
    public String toString() {
        return "session " + session + " in " + home;
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }
}
