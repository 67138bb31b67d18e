package halyard.gateway.core.session;

import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.directory.SessionAccess;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The requests for cancel-on-disconnect that one shard may have yet to journal. They outlive their connections. */
final class OwedGuards {
    /** By then a primary has refused what it was sent, or has dropped a link that it doesn't hear, or has been replaced. */
    private static final long SETTLED_NS = 2_000_000_000L;

    private static final long UNSENT = Long.MAX_VALUE;

    /** A session's latest request. It holds no {@link Session}, which would keep the connection's buffers. */
    static final class Guard {
        final SessionAccess access;
        private final LivenessProof livenessProof;

        /** What to tell the primary, while its connection's own presence doesn't. */
        @Nullable
        PresenceEntry request;

        private long sentNs = UNSENT;

        private Guard(Session session) {
            access = session.access;
            livenessProof = session.livenessProof;
        }

        boolean isOf(Session session) {
            return livenessProof.equals(session.livenessProof);
        }
    }

    private final AwakeClock clock;
    private final Int2ObjectHashMap<Guard> bySession = new Int2ObjectHashMap<>();

    private long lookedNs;

    OwedGuards(AwakeClock clock) {
        this.clock = clock;
    }

    void add(Session session) {
        bySession.put(session.key, new Guard(session));
    }

    @Nullable
    Guard of(int session) {
        return bySession.get(session);
    }

    void drop(int session) {
        bySession.remove(session);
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
