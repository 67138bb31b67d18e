package halyard.gateway.core.session;

import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.Shard;
import halyard.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Which sessions are connected to this core. Each {@link ShardLease} hears of the changes. */
public final class Presence {
    /** A closed connection's attempts and mass cancels go on for less than this, and must still meet its session's fences. */
    private static final long LINGER_NS = 2_000_000_000L;
    /** Between looks at a client that has fallen silent. */
    private static final long SILENT_LOOK_NS = 80_000_000;

    /** A session's latest connection here. */
    static final class Entry {
        final Session session;
        /** Its own, or that of an earlier connection whose mass cancel is still under way. */
        long logonNs;

        /** 0 unless it is open, responsive, and has asked for cancel-on-disconnect. */
        int graceMs;

        // It asked for that between these, on the loop's clock. Only a pause of this gateway sets them apart.
        private long earliestAskedNs;
        private long latestAskedNs;

        /** When the period last became 0. */
        long leftNs = Long.MAX_VALUE;

        private boolean isWatched;

        private Entry(Session session, long logonNs) {
            this.session = session;
            this.logonNs = logonNs;
        }

        /** A client that gave up during the pause has its close right behind the request. One that stays still means it. */
        long askedNs(long nowNs) {
            return Math.min(nowNs, leftNs) - latestAskedNs >= LivenessProof.PROOF_NS ? latestAskedNs : earliestAskedNs;
        }
    }

    private record Timer(long dueNs, Entry entry) {}

    private final Loop loop;
    private final AwakeClock clock;
    private final Shard[] shards;
    private final Int2ObjectHashMap<Entry> entries = new Int2ObjectHashMap<>();
    /** When each client may first have been silent for too long. */
    private final Queue<Timer> looks = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNs));

    private final Queue<Timer> lingering = new ArrayDeque<>();
    private final Queue<Session> dismissed = new ArrayDeque<>();

    public Presence(Loop loop, AwakeClock clock, Shard[] shards) {
        this.loop = loop;
        this.clock = clock;
        this.shards = shards;
    }

    void onLogon(Session session) {
        Entry entry = findOrAdd(session);
        entry.logonNs = Math.min(entry.logonNs, session.livenessProof.logonNs());
        announce(entry);
    }

    void onGrace(Session session) {
        Entry entry = findOrAdd(session);
        if (entry.graceMs != session.graceMs) {
            entry.earliestAskedNs = session.nowLessPauseNs();
            entry.latestAskedNs = loop.nanoTime();
            for (Shard shard : shards) {
                shard.lease.oweGuard(session);
            }
        }
        setGrace(entry, session.graceMs);
        if (!entry.isWatched) {
            entry.isWatched = true;
            looks.add(new Timer(clock.busyNs(), entry));
        }
    }

    public void onClosed(Session session) {
        Entry entry = entryOf(session);
        if (entry != null) {
            setGrace(entry, 0);
            lingering.add(new Timer(clock.busyNs() + LINGER_NS, entry));
        }
    }

    /** It ends later in the turn, behind the rejects that have come with the news. */
    void dismiss(Session passed) {
        dismissed.add(passed);
    }

    public void work() {
        while (!dismissed.isEmpty()) {
            Session passed = dismissed.remove();
            if (passed.isOpen()) {
                passed.end(EndCause.UNAVAILABLE, "a later connection of the session has acted");
            }
        }
        while (isDue(looks)) {
            look(looks.remove().entry);
        }
        while (isDue(lingering)) {
            Entry entry = lingering.remove().entry;
            if (entries.remove(entry.session.key, entry)) {
                for (Shard shard : shards) {
                    shard.lease.remove(entry.session.key);
                }
            }
        }
    }

    private boolean isDue(Queue<Timer> timers) {
        return !timers.isEmpty() && timers.element().dueNs <= clock.busyNs();
    }

    private void look(Entry entry) {
        if (entry.session.isOpen()) {
            long leftNs = entry.session.client.responsiveForNs();
            setGrace(entry, leftNs > 0 ? entry.session.graceMs : 0);
            // A longer wait would keep a closed session in memory.
            looks.add(new Timer(clock.busyNs() + (leftNs > 0 ? Math.min(leftNs, LINGER_NS) : SILENT_LOOK_NS), entry));
        }
    }

    private void setGrace(Entry entry, int graceMs) {
        if (entry.graceMs != graceMs) {
            if (graceMs == 0) {
                depart(entry);
            } else {
                entry.leftNs = Long.MAX_VALUE;
            }
            entry.graceMs = graceMs;
            announce(entry);
        }
    }

    /** This gateway's pause counts as absence only if the client may have been gone by its end. */
    private void depart(Entry entry) {
        LivenessProof input = entry.session.livenessProof;
        long nowNs = loop.nanoTime();
        entry.leftNs = entry.session.isOpen()
                ? nowNs - clock.longPauseSince(input.lastReadNs())
                : Math.min(nowNs, Math.max(clock.unreadSinceNs(nowNs), input.lastNs()));
        for (Shard shard : shards) {
            shard.lease.departures.add(entry.session.key, entry.graceMs, entry.leftNs);
        }
    }

    private void announce(Entry entry) {
        for (Shard shard : shards) {
            shard.lease.put(entry);
        }
    }

    private Entry findOrAdd(Session session) {
        Entry entry = entries.get(session.key);
        if (entry == null || !entry.session.equals(session)) {
            long leftNs = entry == null ? Long.MAX_VALUE : entry.leftNs;
            entry = new Entry(
                    session,
                    entry != null && hasMassCancel(session.key) ? entry.logonNs : session.livenessProof.logonNs());
            entry.leftNs = leftNs;
            entries.put(session.key, entry);
        }
        return entry;
    }

    private boolean hasMassCancel(int session) {
        return Arrays.stream(shards).anyMatch(shard -> shard.sessionOrderQueue.hasMassCancel(session));
    }

    private @Nullable Entry entryOf(Session session) {
        Entry entry = entries.get(session.key);
        return entry != null && entry.session.equals(session) ? entry : null;
    }
}
