package halyard.gateway.session;

import halyard.gateway.base.Context;
import halyard.gateway.queries.SessionRecords;
import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.Generation;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's primary told of this core's {@link Presence}: all of it on a new link or in a new epoch, and then the
 * changes. To the primary, a lease that is not renewed is the disconnect of all its sessions.
 *
 * <p>A request for cancel-on-disconnect is <em>owed</em> until the shard has journaled it, or has said that it is too late. So it
 * outlives its connection. One without a generation has no place in the order, so it then counts only under the holder that this gateway knew of.
 * The core keeps this object when it begins the shard anew.
 */
final class ShardLease {
    /** A sleeping loop may be late, and the primary expects to hear every 60 ms. */
    private static final long RENEWAL_NS = 40_000_000;

    /** One connection, as this shard knows it. */
    private static final class Member {
        final Attendance entry;

        /** The period that it has asked for, or 0. */
        int askedMs;

        /** Its own generation, or else the holder that the shard had when it asked. */
        long holder;

        boolean isOwed;
        boolean isGuarded;
        /** The position of the last disconnect that it heard of while it was present. */
        long disconnect;

        boolean isUntold;

        /** Orders this core's connections by when they were last present. */
        long leftOrder = Long.MAX_VALUE;

        private long inheritedGeneration = Generation.NONE;

        Member(Attendance entry) {
            this.entry = entry;
        }

        long generation() {
            return entry.generation == Generation.NONE ? inheritedGeneration : entry.generation;
        }

        /** Its request takes the other's place in the order, which the shard may or may not have heard of. */
        void succeed(Member earlier) {
            inheritedGeneration = earlier.generation();
            holder = earlier.holder;
            disconnect = Math.max(disconnect, earlier.disconnect);
        }
    }

    final Departures departures = new Departures();

    private final Context context;
    private final Long2ObjectHashMap<Member> byConnection = new Long2ObjectHashMap<>();
    /** By session, the latest closed connection whose request is owed. */
    private final Int2ObjectHashMap<Member> closed = new Int2ObjectHashMap<>();

    private final List<Member> untold = new ArrayList<>();
    /** Those that are named again with the next renewal. */
    private final List<Member> refused = new ArrayList<>();

    private @Nullable ReplicaLink told;
    private int toldReconnects;
    private int toldEpoch;
    /** Of the members' positions. */
    private int era;

    private long renewalNs = Long.MIN_VALUE;
    private long lastLeftOrder;

    ShardLease(Context context) {
        this.context = context;
    }

    void put(Attendance entry, SessionRecords records) {
        Member member = byConnection.computeIfAbsent(entry.connection, (long absent) -> new Member(entry));
        if (entry.asksForGuard && (entry.graceMs != member.askedMs || entry.generation > member.holder)) {
            member.askedMs = entry.graceMs;
            member.holder = entry.generation;
            member.isOwed = true;
            member.isGuarded = false;
            if (entry.generation == Generation.NONE) {
                records.read(entry.session, record -> onRecord(member, record));
            }
        }
        member.leftOrder = entry.kind == Kind.PRESENT ? Long.MAX_VALUE : Math.min(member.leftOrder, ++lastLeftOrder);
        markUntold(member);
        if (entry.kind == Kind.CLOSED && member.isOwed) {
            keepLatest(member);
        }
    }

    /** Whether the journal has this connection's period, as far as the primary has said. */
    boolean hasGuardOf(Attendance entry) {
        Member member = byConnection.get(entry.connection);
        return member != null && member.isGuarded;
    }

    void onGuarded(long connection, int graceMs) {
        Member member = byConnection.get(connection);
        if (member != null && member.askedMs == graceMs) {
            member.isGuarded = true;
            settle(member);
        }
    }

    /** {@code disconnect} is the one that a request must name, or 0. */
    void onUnguarded(long connection, long disconnect) {
        Member member = byConnection.get(connection);
        if (member == null) {
            return;
        }
        member.isGuarded = false;
        if (disconnect > member.disconnect && member.entry.kind != Kind.PRESENT) {
            settle(member); // Its orders have been cancelled, and the guard must not run out twice.
        } else {
            member.disconnect =
                    disconnect == Long.MAX_VALUE ? member.disconnect : Math.max(member.disconnect, disconnect);
            refused.add(member);
        }
    }

    void onHolder(int session, long holder) {
        Member member = closed.get(session);
        if (member != null && member.holder < holder) {
            settle(member);
        }
    }

    void work(@Nullable ReplicaLink primary, int presentEra) {
        if (era != presentEra) {
            era = presentEra;
            // A lost position could pass for a later disconnect, and the guard would run out twice.
            byConnection.values().forEach(member -> member.disconnect = 0);
        }
        long nowNs = context.clock().turnNs();
        boolean isDue = nowNs >= renewalNs && !byConnection.isEmpty();
        if (isDue) {
            renewalNs = nowNs + RENEWAL_NS;
            refused.forEach(this::markUntold);
            refused.clear();
        }
        if (primary == null && isDue) {
            forgetUntold();
        } else if (primary != null && (isDue || !untold.isEmpty() || !hasTold(primary))) {
            send(primary);
        }
        departures.dropExpired(nowNs);
    }

    private static void onRecord(Member member, @Nullable SessionRecord record) {
        if (record != null && member.entry.generation == Generation.NONE && member.entry.kind == Kind.PRESENT) {
            member.holder = record.versionOf(SessionValue.Slot.GENERATION);
            member.disconnect = record.guardMark();
        }
    }

    /** The higher generation's request stays, unless a connection without one was here after it. */
    private void keepLatest(Member member) {
        Member kept = member;
        Member other = closed.get(member.entry.session);
        if (other != null) {
            Member higher = other.holder > member.holder ? other : member;
            Member lower = other.holder > member.holder ? member : other;
            if (lower.entry.generation == Generation.NONE && lower.leftOrder > higher.leftOrder) {
                lower.succeed(higher);
                markUntold(lower);
                settle(higher);
                kept = lower;
            } else {
                settle(lower);
                kept = higher;
            }
        }
        closed.put(member.entry.session, kept);
    }

    private void settle(Member member) {
        member.isOwed = false;
        closed.remove(member.entry.session, member);
        if (!member.isUntold) {
            forgetIfOver(member);
        }
    }

    private void forgetIfOver(Member member) {
        if (member.entry.kind == Kind.CLOSED && !member.isOwed) {
            byConnection.remove(member.entry.connection);
        }
    }

    /** So that connections which come and go while the shard is away take no memory. Its primary is then told anew. */
    private void forgetUntold() {
        told = untold.isEmpty() ? told : null;
        for (Member member : untold) {
            member.isUntold = false;
            forgetIfOver(member);
        }
        untold.clear();
    }

    private boolean hasTold(ReplicaLink primary) {
        return primary.equals(told) && primary.reconnects == toldReconnects && primary.epoch == toldEpoch;
    }

    private void markUntold(Member member) {
        if (!member.isUntold) {
            member.isUntold = true;
            untold.add(member);
        }
    }

    private void send(ReplicaLink primary) {
        boolean startsAnew = !hasTold(primary);
        var changes = new ArrayList<PresenceEntry>();
        if (startsAnew) {
            for (Member member : byConnection.values()) {
                if (primary.epoch != toldEpoch && member.generation() != Generation.NONE) {
                    member.disconnect = 0; // The last primary's word may not have been final.
                }
                markUntold(member);
            }
            departures.tellAll(changes);
            told = primary;
            toldReconnects = primary.reconnects;
            toldEpoch = primary.epoch;
        }
        for (Member member : untold) {
            if (!startsAnew && member.entry.kind != Kind.PRESENT) {
                departures.tell(member.entry.session, changes);
            }
            if (member.entry.access.hasEnded()) {
                settle(member);
            }
            changes.add(describe(member));
            member.isUntold = false;
            forgetIfOver(member);
        }
        untold.clear();

        long asOfNs = context.loop().nanoTime();
        int next = 0;
        do {
            int end = Math.min(changes.size(), next + PresenceEntry.MAX_IN_A_MESSAGE);
            primary.requests.presence(changes.subList(next, end), startsAnew && next == 0, asOfNs);
            next = end;
        } while (next < changes.size());
    }

    private static PresenceEntry describe(Member member) {
        Attendance entry = member.entry;
        boolean asks = member.isOwed || (entry.asksForGuard && entry.kind == Kind.PRESENT);
        return new PresenceEntry(
                entry.kind,
                entry.session,
                entry.connection,
                member.generation(),
                entry.graceMs,
                asks
                        ? new PresenceEntry.Request(
                                entry.generation == Generation.NONE ? member.holder : entry.generation,
                                member.disconnect)
                        : null,
                0);
    }
}
