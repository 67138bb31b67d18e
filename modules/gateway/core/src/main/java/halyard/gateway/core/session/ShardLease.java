package halyard.gateway.core.session;

import halyard.gateway.core.Context;
import halyard.gateway.core.orders.ConnectionFence;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.orders.FeatureLevel;
import halyard.shardprotocol.PresenceEntry;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one shard's primary told of this core's {@link Presence}: all of it on a new link or in a new epoch, and then the
 * changes. To the primary, a lease that is not renewed is the disconnect of all its sessions.
 */
public final class ShardLease {
    /** A sleeping loop may be late, and the primary expects to hear every 60 ms. */
    private static final long RENEWAL_NS = 40_000_000;

    final Departures departures = new Departures();

    private final Context context;
    private final OwedGuards owedGuards;

    private final ConnectionFence connectionFence;
    private final Int2ObjectHashMap<Presence.Entry> entries = new Int2ObjectHashMap<>();
    // The sessions with untold changes. A set that has once been large is slow to walk.
    private final IntHashSet isChanged = new IntHashSet();
    private final IntArrayList changed = new IntArrayList();
    /** Those that ask for their guard again with the next renewal. */
    private final IntArrayList unguarded = new IntArrayList();

    private @Nullable ReplicaLink told;
    private int toldGeneration;
    private int toldEpoch;
    private long renewalNs = Long.MIN_VALUE;

    public ShardLease(Context context, ConnectionFence connectionFence) {
        this.context = context;
        this.connectionFence = connectionFence;
        owedGuards = new OwedGuards(context.clock());
    }

    void oweGuard(Session session) {
        owedGuards.add(session);
    }

    void put(Presence.Entry entry) {
        Session session = entry.session;
        entries.put(session.key, entry);
        markChanged(session.key);

        OwedGuards.Guard owed = owedGuards.of(session.key);
        if (owed != null && owed.isOf(session)) {
            owed.request = entry.graceMs == 0 ? describe(entry, PresenceEntry.Kind.ASKED, session.graceMs, true) : null;
            if (owed.request != null && !session.hasItsNumber()) {
                owedGuards.drop(session.key);
            }
        }
    }

    void remove(int session) {
        entries.remove(session);
        markChanged(session);
    }

    public void onUnguarded(int session) {
        if (owedGuards.onUnheard(session) || entries.containsKey(session)) {
            unguarded.addInt(session);
        }
    }

    public void work(@Nullable ReplicaLink primary) {
        if (primary == null) {
            return;
        }
        long nowNs = context.clock().turnNs();
        if (nowNs >= renewalNs && !(entries.isEmpty() && unguarded.isEmpty())) {
            renewalNs = nowNs + RENEWAL_NS;
            unguarded.forEachInt(this::markChanged);
            unguarded.clear();
            send(primary);
        } else {
            sendChanges(primary);
        }
        owedGuards.dropSettled();
        departures.dropExpired(nowNs);
    }

    public void sendChanges(ReplicaLink primary) {
        if (!changed.isEmpty() || !hasTold(primary)) {
            send(primary);
        }
    }

    private boolean hasTold(ReplicaLink primary) {
        return primary.equals(told) && primary.generation == toldGeneration && primary.epoch == toldEpoch;
    }

    private void markChanged(int session) {
        if (isChanged.add(session)) {
            changed.addInt(session);
        }
    }

    private void send(ReplicaLink primary) {
        boolean startsAnew = !hasTold(primary);
        if (startsAnew) {
            told = primary;
            toldGeneration = primary.generation;
            toldEpoch = primary.epoch;
            entries.forEachInt((session, entry) -> markChanged(session));
            departures.forEachSession(this::markChanged);
            owedGuards.oweAllAgain(this::markChanged);
        }
        var changes = new ArrayList<PresenceEntry>();
        for (int i = 0; i < changed.size(); i++) {
            int session = changed.getInt(i);
            isChanged.remove(session);
            departures.tell(session, changes);
            addChanges(session, primary, changes);
        }
        changed.clear();

        long asOfNs = context.loop().nanoTime();
        int next = 0;
        do {
            int end = Math.min(changes.size(), next + PresenceEntry.MAX_IN_A_MESSAGE);
            primary.requests.presence(changes.subList(next, end), startsAnew && next == 0, asOfNs);
            next = end;
        } while (next < changes.size());
    }

    private void addChanges(int session, ReplicaLink primary, List<PresenceEntry> changes) {
        OwedGuards.Guard owed = owedGuards.of(session);
        if (owed != null && owed.request != null) {
            if (owed.access.hasEnded() || !takesDates(primary)) {
                owedGuards.drop(session);
            } else {
                add(owed.request, changes);
            }
        }
        add(describe(session, primary), changes);
    }

    private void add(PresenceEntry change, List<PresenceEntry> changes) {
        changes.add(change);
        if (change.kind() == PresenceEntry.Kind.ARMS || change.kind() == PresenceEntry.Kind.ASKED) {
            owedGuards.onSent(change.session());
        }
    }

    /**
     * A connection that its session may have left must not bring back an option that the next one has dropped, and one that
     * may have a name's number must not give it one. Both still keep an option from running out.
     */
    private PresenceEntry describe(int session, ReplicaLink primary) {
        Presence.Entry entry = entries.get(session);
        if (entry == null) {
            return PresenceEntry.gone(session);
        }
        boolean arms = entry.graceMs != 0
                && entry.session.hasItsNumber()
                && connectionFence.judge(entry.session, primary) == ConnectionFence.Verdict.GO;
        return describe(
                entry,
                arms ? PresenceEntry.Kind.ARMS : PresenceEntry.Kind.HERE,
                entry.graceMs,
                entry.graceMs != 0 && takesDates(primary));
    }

    private static boolean takesDates(ReplicaLink primary) {
        return primary.requests.replicaKnows(FeatureLevel.SESSION_HOLDERS);
    }

    private PresenceEntry describe(Presence.Entry entry, PresenceEntry.Kind kind, int graceMs, boolean isDated) {
        long askedNs = entry.askedNs(context.loop().nanoTime());
        long heardNs = Math.max(
                askedNs, kind == PresenceEntry.Kind.ASKED ? entry.leftNs : entry.session.livenessProof.lastNs());
        return new PresenceEntry(
                entry.session.key,
                kind,
                graceMs,
                entry.logonNs,
                0,
                entry.session.generations.own(),
                entry.session.generations.start(),
                isDated ? new PresenceEntry.Dates(askedNs, heardNs) : null);
    }
}
