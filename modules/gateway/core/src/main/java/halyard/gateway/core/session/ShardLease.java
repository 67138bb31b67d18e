package halyard.gateway.core.session;

import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.orders.ConnectionFence;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.shardprotocol.PresenceEntry;
import java.util.ArrayList;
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

    private final AwakeClock clock;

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

    public ShardLease(AwakeClock clock, ConnectionFence connectionFence) {
        this.clock = clock;
        this.connectionFence = connectionFence;
    }

    void put(Presence.Entry entry) {
        entries.put(entry.session.key, entry);
        markChanged(entry.session.key);
    }

    void remove(int session) {
        entries.remove(session);
        markChanged(session);
    }

    public void onUnguarded(int session) {
        if (entries.containsKey(session)) {
            unguarded.addInt(session);
        }
    }

    public void work(@Nullable ReplicaLink primary) {
        if (primary == null) {
            return;
        }
        if (clock.turnNs() >= renewalNs && !entries.isEmpty()) {
            renewalNs = clock.turnNs() + RENEWAL_NS;
            unguarded.forEachInt(this::markChanged);
            unguarded.clear();
            send(primary);
        } else {
            sendChanges(primary);
        }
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
        }
        int next = 0;
        do {
            var message = new ArrayList<PresenceEntry>();
            for (; next < changed.size() && message.size() < PresenceEntry.MAX_IN_A_MESSAGE; next++) {
                isChanged.remove(changed.getInt(next));
                message.add(describe(changed.getInt(next), primary));
            }
            primary.requests.presence(message, startsAnew);
            startsAnew = false;
        } while (next < changed.size());
        changed.clear();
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
        return new PresenceEntry(
                session,
                arms ? PresenceEntry.Kind.ARMS : PresenceEntry.Kind.HERE,
                entry.graceMs,
                entry.logonNs,
                entry.session.generations.own(),
                entry.session.generations.start());
    }
}
