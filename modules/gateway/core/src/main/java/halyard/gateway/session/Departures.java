package halyard.gateway.session;

import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * When the guarded sessions that have left this core were last here. Each is kept for its whole grace period, since a primary
 * that is out of reach counts from the last word that it had, and may be back at any time.
 */
final class Departures {
    private static final long LOOK_NS = 1_000_000_000;

    private final Int2ObjectHashMap<PresenceEntry> bySession = new Int2ObjectHashMap<>();
    private long nextLookNs = Long.MIN_VALUE;

    void add(int session, int graceMs, long leftNs) {
        PresenceEntry earlier = bySession.get(session);
        long latestNs = earlier == null ? leftNs : Math.max(leftNs, earlier.leftNs());
        bySession.put(session, PresenceEntry.left(session, graceMs, latestNs));
    }

    /** It must go ahead of what else is said of the session. */
    void tell(int session, List<PresenceEntry> changes) {
        PresenceEntry departure = bySession.get(session);
        if (departure != null) {
            changes.add(departure);
        }
    }

    void tellAll(List<PresenceEntry> changes) {
        bySession.forEachInt((session, departure) -> changes.add(departure));
    }

    void dropExpired(long nowNs) {
        if (nowNs >= nextLookNs && !bySession.isEmpty()) {
            nextLookNs = nowNs + LOOK_NS;
            bySession.values().removeIf(departure -> nowNs - departure.leftNs() > departure.graceMs() * 1_000_000L);
        }
    }
}
