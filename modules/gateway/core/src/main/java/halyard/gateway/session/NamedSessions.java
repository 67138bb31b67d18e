package halyard.gateway.session;

import halyard.gateway.base.BySession;
import halyard.gateway.base.EndCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A core's open connections, by their session's key. A session may have several, since only a shard can say which is over. */
final class NamedSessions {
    /** Each gets every report. */
    private static final int MAX_CONNECTIONS = 32;

    private final BySession<List<Session>> byKey = new BySession<>();

    /** Past the limit the oldest gives way, so that connections which their client has left can't lock it out. */
    void add(Session session) {
        List<Session> connections = Objects.requireNonNullElseGet(byKey.get(session.key), () -> new ArrayList<>(1));
        byKey.put(session.key, connections);
        connections.add(session);
        if (connections.size() > MAX_CONNECTIONS) {
            connections
                    .get(0)
                    .end(
                            EndCause.UNAVAILABLE,
                            "the session has over " + MAX_CONNECTIONS + " connections at this gateway");
        }
    }

    void remove(Session session) {
        List<Session> connections = byKey.get(session.key);
        if (connections != null && connections.remove(session) && connections.isEmpty()) {
            byKey.put(session.key, null);
        }
    }

    boolean has(int key) {
        return byKey.get(key) != null;
    }

    /** Oldest first, and only to be read. */
    List<Session> of(int key) {
        return Objects.requireNonNullElse(byKey.get(key), List.of());
    }

    void clear() {
        byKey.clear();
    }
}
