package halyard.gateway.session;

import halyard.gateway.base.Context;
import halyard.gateway.queries.SessionRecords;
import halyard.gateway.session.GuardDebts.Debt;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Replicas;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import halyard.shardprotocol.GuardRequest.Reason;
import halyard.shardprotocol.PresenceEntry;
import halyard.shardprotocol.PresenceEntry.Kind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's primary told of this core's {@link Presence}: all of it on a new link or in a new epoch, and then the
 * changes. To the primary, a lease that is not renewed is the disconnect of all its sessions. Behind those go the
 * {@link GuardDebts}. The core keeps this object when it begins the shard anew.
 */
final class ShardLease {
    /** A sleeping loop may be late, and the primary expects to hear every 60 ms. */
    private static final long RENEWAL_NS = 40_000_000;

    /** Each failure ends all the core's sessions, so a debt that causes one is tried ever more seldom. */
    private static final long FIRST_PAUSE_NS = 1_000_000_000;

    private static final int MAX_DOUBLINGS = 12;

    /** What it needs of its shard. The core makes those parts again when it begins the shard anew. */
    record Leased(int index, Replicas replicas, SessionRecords records, IntSupplier eras) {
        int era() {
            return eras.getAsInt();
        }
    }

    /** One connection, as this shard knows it. */
    private static final class Member {
        final Attendance entry;

        // Of the last request that it was seen to make.
        int requests;
        long generation;

        boolean isGuarded;
        /** When it was found to lack its guard. Only a later message from its client asks again. */
        long lacksSinceNs;

        boolean isUntold;

        Member(Attendance entry) {
            this.entry = entry;
        }
    }

    final Departures departures;

    private final Context context;
    private final Long2ObjectHashMap<Member> byConnection = new Long2ObjectHashMap<>();
    private final GuardDebts debts = new GuardDebts();
    /** Empty once the shard has been raised. Until then it has the same requests as the debts. */
    private final Level8Requests level8 = new Level8Requests(entry -> markUntold(memberOf(entry)), this::onSettled);

    private final List<Member> untold = new ArrayList<>();
    /** Those that are named again with the next renewal. */
    private final List<Member> refused = new ArrayList<>();

    private final Set<Member> lacking = new LinkedHashSet<>();

    private @Nullable ReplicaLink told;
    private int toldReconnects;
    private int toldEpoch;
    private int era;
    private boolean isRaised;
    private long renewalNs = Long.MIN_VALUE;

    // What leases that failed have left, and how many have since the last answer.
    private List<Debt> salvaged = List.of();
    private long salvagedDueNs;
    private int failures;

    ShardLease(Context context) {
        this(context, new Departures());
    }

    private ShardLease(Context context, Departures departures) {
        this.context = context;
        this.departures = departures;
    }

    /** For after an internal error, once every connection has closed: a new lease, with what this one owed. */
    ShardLease salvage() {
        var next = new ShardLease(context, departures);
        next.salvaged = Stream.concat(salvaged.stream(), debts.all().stream())
                .filter(ShardLease::canBeSent)
                .toList();
        next.failures = next.salvaged.isEmpty() ? 0 : failures + 1;
        long pauseNs = failures == 0 ? 0 : FIRST_PAUSE_NS << Math.min(failures - 1, MAX_DOUBLINGS);
        next.salvagedDueNs = context.loop().nanoTime() + pauseNs;
        return next;
    }

    void put(Attendance entry, Leased shard) {
        Member member = memberOf(entry);
        if (entry.asksForGuard && (entry.requests != member.requests || entry.generation > member.generation)) {
            member.requests = entry.requests;
            member.generation = entry.generation;
            member.isGuarded = false;
            owe(new Debt(entry, shard.index, Reason.ASKED), shard);
        }
        onChange(member, shard);
    }

    /** Whether the journal has this connection's period, as far as the primary has said. */
    boolean hasGuardOf(Attendance entry) {
        Member member = byConnection.get(entry.connection);
        return member != null && member.isGuarded;
    }

    void onGuarded(long connection, int graceMs) {
        Member member = byConnection.get(connection);
        if (member != null && member.requests != 0 && member.entry.graceMs == graceMs) {
            level8.settle(member.entry);
            if (!debts.has(member.entry)) {
                setGuarded(member, true);
            }
        }
    }

    void onUnguarded(long connection, long disconnect) {
        Member member = byConnection.get(connection);
        if (member != null) {
            setGuarded(member, false);
            if (isRaised ? disconnect != PresenceEntry.FOR_GOOD : level8.onUnguarded(member.entry, disconnect)) {
                refused.add(member);
            }
        }
    }

    void onGuardAnswer(int session, long request, int graceMs) {
        for (Debt settled : debts.onAnswer(session, request, graceMs)) {
            failures = 0;
            Member member = byConnection.get(settled.entry.connection);
            if (member != null) {
                setGuarded(member, settled.graceMs == graceMs);
            }
        }
    }

    void onHolder(int session, long holder) {
        level8.onHolder(session, holder);
        debts.onHolder(session, holder);
    }

    void work(Leased shard) {
        ReplicaLink primary = shard.replicas.primary();
        long nowNs = context.clock().turnNs();
        if (primary != null) {
            follow(shard);
        }
        if (!salvaged.isEmpty() && nowNs >= salvagedDueNs) {
            oweAgain(salvaged, shard);
            salvaged = List.of();
        }
        boolean isDue = nowNs >= renewalNs && !(byConnection.isEmpty() && debts.isEmpty());
        if (isDue) {
            renewalNs = nowNs + RENEWAL_NS;
            refused.forEach(this::markUntold);
            refused.clear();
            debts.retryPutOff();
            askAgainForThoseWhoSpoke(shard);
        }
        if (primary == null && isDue) {
            forgetUntold();
        } else if (primary != null && (isDue || !untold.isEmpty() || !hasTold(primary))) {
            tellPresence(primary);
        }
        if (primary != null && isRaised && debts.hasUnsent()) {
            primary.requests.askGuards(debts.takeUnsent(shard.replicas.known), true);
        }
        departures.dropExpired(nowNs);
    }

    /** Only an override can lower the level. It has then ended every connection. */
    private void follow(Leased shard) {
        boolean isNewEra = era != shard.era();
        boolean hasLevel = shard.replicas.known.featureLevel() >= FeatureLevel.SEEN_GUARDS;
        if (isNewEra) {
            era = shard.era();
            level8.onNewEra();
        }
        if (hasLevel && !isRaised) {
            isRaised = true;
            level8.clear();
            confirmGuardsOfLevel8(shard);
            told = null;
        } else if (!hasLevel && isRaised && isNewEra) {
            isRaised = false;
            oweAgain(debts.all(), shard);
        }
    }

    private void confirmGuardsOfLevel8(Leased shard) {
        for (Member member : byConnection.values()) {
            if (member.isGuarded && member.entry.kind == Kind.PRESENT && !debts.has(member.entry)) {
                debts.add(new Debt(member.entry, shard.index, Reason.RAISED));
            }
        }
    }

    private void owe(Debt debt, Leased shard) {
        debts.add(debt);
        if (!isRaised) {
            level8.add(debt.entry, shard.records);
        }
    }

    private void oweAgain(List<Debt> earlier, Leased shard) {
        for (Debt debt : earlier) {
            Member member = memberOf(debt.entry);
            member.requests = debt.entry.requests;
            owe(debt, shard);
            onChange(member, shard);
        }
    }

    private void onChange(Member member, Leased shard) {
        markUntold(member);
        if (member.entry.kind == Kind.CLOSED) {
            level8.onClosed(member.entry);
        }
        debts.onChange(member.entry, shard.replicas.known);
    }

    private void setGuarded(Member member, boolean isGuarded) {
        member.isGuarded = isGuarded;
        if (isGuarded) {
            lacking.remove(member);
        } else if (isRaised && member.entry.asksForGuard && member.entry.hasPlace && lacking.add(member)) {
            member.lacksSinceNs = context.loop().nanoTime();
        }
    }

    /** Silence shows nothing: the client may have died before its successor ended the guard. */
    private void askAgainForThoseWhoSpoke(Leased shard) {
        lacking.removeIf(member -> {
            boolean hasSpoken = member.entry.spokeNs() > member.lacksSinceNs;
            if (hasSpoken && !debts.has(member.entry)) {
                owe(new Debt(member.entry, shard.index, Reason.LACKS), shard);
                debts.onChange(member.entry, shard.replicas.known);
            }
            return hasSpoken || member.entry.kind == Kind.CLOSED;
        });
    }

    private void onSettled(Attendance entry) {
        debts.forget(entry);
        Member member = byConnection.get(entry.connection);
        if (member != null && !member.isUntold) {
            forgetIfOver(member);
        }
    }

    private Member memberOf(Attendance entry) {
        return byConnection.computeIfAbsent(entry.connection, (long absent) -> new Member(entry));
    }

    private void forgetIfOver(Member member) {
        if (member.entry.kind == Kind.CLOSED && !level8.owes(member.entry)) {
            byConnection.remove(member.entry.connection);
            level8.forget(member.entry);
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

    private void tellPresence(ReplicaLink primary) {
        boolean startsAnew = !hasTold(primary);
        var changes = new ArrayList<PresenceEntry>();
        if (startsAnew) {
            if (primary.epoch != toldEpoch) {
                level8.onNewEpoch();
            }
            byConnection.values().forEach(this::markUntold);
            departures.tellAll(changes);
            debts.retryAll();
            told = primary;
            toldReconnects = primary.reconnects;
            toldEpoch = primary.epoch;
        }
        for (Member member : untold) {
            if (!startsAnew && member.entry.kind != Kind.PRESENT) {
                departures.tell(member.entry.session, changes);
            }
            if (member.entry.access.hasEnded()) {
                level8.settle(member.entry);
            }
            changes.add(level8.describe(member.entry));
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

    private static boolean canBeSent(Debt debt) {
        try {
            GuardDebts.requestOf(List.of(debt), 0);
            return true;
        } catch (MalformedDataException e) {
            return false;
        }
    }
}
