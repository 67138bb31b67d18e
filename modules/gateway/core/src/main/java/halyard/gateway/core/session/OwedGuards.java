package halyard.gateway.core.session;

import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.directory.SessionAccess;
import halyard.gateway.core.orders.ConnectionFence;
import halyard.gateway.core.uplink.EventFilter;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The requests for cancel-on-disconnect that one shard may have yet to journal. They outlive their connections. */
public final class OwedGuards {
    /** By then a primary has refused what it was sent, or has dropped a link that it doesn't hear, or has been replaced. */
    private static final long SETTLED_NS = 2_000_000_000L;

    private static final long UNSENT = Long.MAX_VALUE;

    /** A session's latest request. It holds no {@link Session}, which would keep the connection's buffers. */
    public static final class Guard {
        public final LivenessProof livenessProof;
        public final ConnectionFence.News news;
        final SessionAccess access;

        /** What to tell the primary, while its connection's own presence doesn't. */
        public @Nullable PresenceEntry request;

        long leftNs;
        private long sentNs = UNSENT;

        Guard(LivenessProof livenessProof, SessionAccess access, ConnectionFence.News news) {
            this.access = access;
            this.livenessProof = livenessProof;
            this.news = news;
        }

        boolean isOf(Session session) {
            return livenessProof.equals(session.livenessProof);
        }
    }

    private final AwakeClock clock;
    private final EventFilter eventFilter;
    private final Int2ObjectHashMap<Guard> bySession = new Int2ObjectHashMap<>();

    private long lookedNs;

    public OwedGuards(AwakeClock clock, EventFilter eventFilter) {
        this.clock = clock;
        this.eventFilter = eventFilter;
    }

    void add(int session, Guard guard) {
        if (bySession.put(session, guard) == null) {
            eventFilter.add(new int[] {session}); // The stream must show whether the session goes on elsewhere.
        }
    }

    public @Nullable Guard of(int session) {
        return bySession.isEmpty() ? null : bySession.get(session);
    }

    public void drop(int session) {
        if (bySession.remove(session) != null) {
            eventFilter.release(session);
        }
    }

    /** An earlier connection's request must not follow this one's attempt. */
    public void onAttempt(Session session) {
        Guard guard = of(session.key);
        if (guard != null && !guard.isOf(session)) {
            drop(session.key);
        }
    }

    /** The session has a guard, or its orders are cancelled. To send a left request again would undo what came later. */
    public void onSettled(int session) {
        Guard guard = of(session);
        if (guard != null && guard.request != null) {
            drop(session);
        }
    }

    void onSent(int session) {
        Guard guard = of(session);
        if (guard != null) {
            guard.sentNs = Math.min(guard.sentNs, clock.nowNs());
        }
    }

    /** Returns whether one is owed. */
    boolean onUnheard(int session) {
        Guard guard = of(session);
        if (guard != null) {
            guard.sentNs = UNSENT;
        }
        return guard != null;
    }

    /** For a new link or epoch. */
    void oweAllAgain(IntConsumer listener) {
        bySession.forEachInt((session, guard) -> {
            guard.sentNs = UNSENT;
            listener.accept(session);
        });
    }

    /** Call it only while the primary that they were sent to is in reach, over the same link. */
    void dropSettled() {
        if (!bySession.isEmpty() && clock.since(lookedNs) > SETTLED_NS / 4) {
            lookedNs = clock.nowNs();
            for (int session : List.copyOf(bySession.keySet())) {
                if (clock.since(bySession.get(session).sentNs) > SETTLED_NS) {
                    drop(session);
                }
            }
        }
    }
}
