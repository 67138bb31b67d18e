package halyard.gateway.session;

import halyard.gateway.base.EndCause;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/** A core's open connections, by their session's key. A session may have several, since only a shard can say which is over. */
final class NamedSessions {
    /** Each gets every report. */
    private static final int MAX_CONNECTIONS = 32;

    private final Int2ObjectHashMap<List<Session>> byKey = new Int2ObjectHashMap<>();

    /** Past the limit the oldest gives way, so that connections which their client has left can't lock it out. */
    void add(Session session) {
        List<Session> connections = byKey.computeIfAbsent(session.key, (int absent) -> new ArrayList<>(1));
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
            byKey.remove(session.key);
        }
    }

    boolean has(int key) {
        return byKey.containsKey(key);
    }

    /** Oldest first, and only to be read. */
    List<Session> of(int key) {
        return byKey.getOrDefault(key, List.of());
    }

    void clear() {
        byKey.clear();
    }
}
