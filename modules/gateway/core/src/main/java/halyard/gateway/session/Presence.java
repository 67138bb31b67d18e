package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.EndCause;
import halyard.gateway.directory.SessionAccess;
import halyard.orders.Generation;
import halyard.runtime.Loop;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** The connections of this core that have a generation or a grace period. Each {@link ShardLease} hears of their changes. */
public final class Presence {
    /** A client pings at least once a second. */
    public static final long RESPONSIVE_NS = 1_500_000_000;

    /** Between looks at a client that has fallen silent. */
    private static final long SILENT_LOOK_NS = 80_000_000;
    /** A longer wait would keep a closed session in memory. */
    private static final long LONGEST_LOOK_NS = 2_000_000_000L;

    /** What the primaries are told of a connection. It holds no {@link Session}, which would keep a closed connection's buffers. */
    static final class Entry {
        final long connection;
        final int session;
        final SessionAccess access;

        Kind kind = Kind.OPEN;
        long generation = Generation.NONE;
        int graceMs;
        /** Whether that period is to be put in force. If not, it only keeps one from running out. */
        boolean asksForGuard;

        private Entry(long connection, Session session) {
            this.connection = connection;
            this.session = session.key;
            access = session.access;
        }
    }

    private record Look(long dueNs, Session session) {}

    private record Dismissal(Session session, EndCause cause, String reason) {}

    private final Loop loop;
    private final AwakeClock clock;
    private final Shard[] shards;
    /** When each client may first have been silent for too long. */
    private final Queue<Look> looks = new PriorityQueue<>(Comparator.comparingLong(Look::dueNs));

    private final Queue<Dismissal> dismissals = new ArrayDeque<>();
    private long lastConnection;

    public Presence(Loop loop, AwakeClock clock, Shard[] shards) {
        this.loop = loop;
        this.clock = clock;
        this.shards = shards;
    }

    /** Call it when its generation, its grace period or its right to its number has changed. */
    void onChanged(Session session) {
        long generation = session.tenure.generation();
        if (!session.isOpen() || (!session.tenure.isNumbered() && session.graceMs == 0)) {
            return;
        }
        if (session.presence == null) {
            session.presence = new Entry(++lastConnection, session);
        }
        Entry entry = session.presence;
        if (entry.graceMs == 0 && session.graceMs != 0) {
            entry.kind = Kind.PRESENT;
            looks.add(new Look(clock.busyNs(), session));
        }
        entry.generation = generation;
        entry.graceMs = session.graceMs;
        // One that may have a FIX name's number must not give that name an option.
        entry.asksForGuard = session.graceMs != 0 && session.tenure.mayAskForGuard() && session.hasItsNumber();
        announce(entry);
    }

    public void onClosed(Session session) {
        become(session, Kind.CLOSED);
    }

    /** It ends in the next turn, behind the rejects that have come with the news. */
    void dismiss(Session session, EndCause cause, String reason) {
        dismissals.add(new Dismissal(session, cause, reason));
        loop.wake();
    }

    public void work() {
        while (!dismissals.isEmpty()) {
            Dismissal dismissal = dismissals.remove();
            if (dismissal.session.isOpen()) {
                dismissal.session.end(dismissal.cause, dismissal.reason);
            }
        }
        while (!looks.isEmpty() && looks.element().dueNs <= clock.busyNs()) {
            look(looks.remove().session);
        }
    }

    private void look(Session session) {
        if (session.isOpen()) {
            long leftNs = session.client.responsiveForNs();
            become(session, leftNs > 0 ? Kind.PRESENT : Kind.OPEN);
            looks.add(new Look(
                    clock.busyNs() + (leftNs > 0 ? Math.min(leftNs, LONGEST_LOOK_NS) : SILENT_LOOK_NS), session));
        }
    }

    private void become(Session session, Kind kind) {
        Entry entry = session.presence;
        if (entry != null && entry.kind != kind) {
            if (entry.kind == Kind.PRESENT) {
                depart(session);
            }
            entry.kind = kind;
            announce(entry);
        }
    }

    /** This gateway's pause counts as absence only if the client may have been gone by its end. */
    private void depart(Session session) {
        long nowNs = loop.nanoTime();
        long leftNs = session.isOpen()
                ? nowNs - clock.longPauseSince(session.inputReadNs)
                : Math.min(nowNs, Math.max(clock.unreadSinceNs(nowNs), session.inputSinceNs));
        for (Shard shard : shards) {
            shard.lease.departures.add(session.key, session.graceMs, leftNs);
        }
    }

    private void announce(Entry entry) {
        for (Shard shard : shards) {
            shard.lease.put(entry);
        }
    }
}
