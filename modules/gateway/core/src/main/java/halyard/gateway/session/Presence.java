package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Caller;
import halyard.gateway.base.EndCause;
import halyard.gateway.directory.SessionAccess;
import halyard.gateway.uplink.PrimarySilences.Silence;
import halyard.orders.EraPosition;
import halyard.runtime.Loop;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The connections of this core that have a generation or a grace period. Each {@link ShardLease} hears of their changes. */
public final class Presence {
    /** A client pings at least once a second. */
    public static final long RESPONSIVE_NS = 1_500_000_000;

    /** Between looks at a client that has fallen silent. */
    private static final long SILENT_LOOK_NS = 80_000_000;
    /** A longer wait would keep a closed session in memory. */
    private static final long LONGEST_LOOK_NS = 2_000_000_000L;

    private record Look(long dueNs, Connection connection) {}

    private record Dismissal(Caller caller, EndCause cause, String reason) {}

    private final Loop loop;
    private final AwakeClock clock;
    private final Shard[] shards;
    /** When each client may first have been silent for too long. */
    private final Queue<Look> looks = new PriorityQueue<>(Comparator.comparingLong(Look::dueNs));

    private final Queue<Dismissal> dismissals = new ArrayDeque<>();
    private long lastConnection;
    private long lastLeftOrder;

    Presence(Loop loop, AwakeClock clock, Shard[] shards) {
        this.loop = loop;
        this.clock = clock;
        this.shards = shards;
    }

    void work() {
        while (!dismissals.isEmpty()) {
            Dismissal dismissal = dismissals.remove();
            dismissal.caller.end(dismissal.cause, dismissal.reason);
        }
        while (!looks.isEmpty() && looks.element().dueNs <= clock.busyNs()) {
            looks.remove().connection.look();
        }
    }

    /** The shards hear nothing of one until its first {@link #update}. */
    final class Connection {
        private final Caller caller;
        private final Client client;
        private final SessionAccess access;
        private @Nullable Attendance entry;
        /** Of a request that has yet to reach the entry. */
        private @Nullable List<EraPosition> asked;

        Connection(Caller caller, Client client, SessionAccess access) {
            this.caller = caller;
            this.client = client;
            this.access = access;
        }

        /** Call it as the client's request for cancel-on-disconnect is read, and then {@link #update}. */
        void onRequest() {
            asked = knownOnArrival();
        }

        /** By shard, what this gateway knew when the message that is being read reached its host. */
        List<EraPosition> knownOnArrival() {
            long sinceNs = arrivedNs();
            return Arrays.stream(shards)
                    .map(shard -> shard.replicas.known.at(sinceNs))
                    .toList();
        }

        /** By shard, the silence of its primary that the message may have come in. */
        List<Silence> silencesOnArrival() {
            long sinceNs = arrivedNs();
            return Arrays.stream(shards)
                    .map(shard -> shard.replicas.silences.around(sinceNs))
                    .toList();
        }

        private long arrivedNs() {
            return Math.min(caller.inputSinceNs, clock.unreadSinceNs(loop.nanoTime()));
        }

        void update(long generation, int graceMs, boolean asksForGuard, boolean hasPlace) {
            if (entry == null) {
                entry = new Attendance(++lastConnection, caller, access);
            }
            if (asked != null) {
                entry.asked = asked;
                entry.requests++;
                asked = null;
            }
            if (entry.graceMs == 0 && graceMs != 0) {
                entry.kind = Kind.PRESENT;
                looks.add(new Look(clock.busyNs(), this));
            }
            entry.generation = generation;
            entry.graceMs = graceMs;
            entry.asksForGuard = asksForGuard;
            entry.hasPlace = hasPlace;
            announce(entry);
        }

        boolean isGuardedOn(Shard shard) {
            return entry != null && shard.lease.hasGuardOf(entry);
        }

        /** It ends in the next turn, behind the rejects that have come with the news. */
        void dismiss(EndCause cause, String reason) {
            dismissals.add(new Dismissal(caller, cause, reason));
            loop.wake();
        }

        void close() {
            if (entry != null) {
                entry.forgetCaller();
            }
            become(Kind.CLOSED);
        }

        private void look() {
            if (caller.isOpen()) {
                long leftNs = client.responsiveForNs();
                become(leftNs > 0 ? Kind.PRESENT : Kind.OPEN);
                looks.add(new Look(
                        clock.busyNs() + (leftNs > 0 ? Math.min(leftNs, LONGEST_LOOK_NS) : SILENT_LOOK_NS), this));
            }
        }

        private void become(Kind kind) {
            if (entry != null && entry.kind != kind) {
                if (entry.kind == Kind.PRESENT) {
                    depart(entry.graceMs);
                }
                entry.kind = kind;
                entry.leftOrder = kind == Kind.PRESENT ? Long.MAX_VALUE : Math.min(entry.leftOrder, ++lastLeftOrder);
                announce(entry);
            }
        }

        /** This gateway's pause counts as absence only if the client may have been gone by its end. */
        private void depart(int graceMs) {
            long nowNs = loop.nanoTime();
            long leftNs = caller.isOpen()
                    ? nowNs - clock.longPauseSince(caller.inputReadNs)
                    : Math.min(nowNs, Math.max(clock.unreadSinceNs(nowNs), caller.inputSinceNs));
            for (Shard shard : shards) {
                shard.lease.departures.add(caller.key, graceMs, leftNs);
            }
        }

        private void announce(Attendance changed) {
            for (Shard shard : shards) {
                shard.lease.put(changed, shard.leased);
            }
        }
    }
}
