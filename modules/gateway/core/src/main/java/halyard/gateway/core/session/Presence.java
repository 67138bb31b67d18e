package halyard.gateway.core.session;

import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.orders.ConnectionFence;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.orders.Setting;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Keeps telling each primary which sessions with cancel-on-disconnect are here. Its silence is the disconnect. */
public final class Presence {
    /** A sleeping loop may be late, and the primaries expect to hear every 100 ms. */
    private static final long INTERVAL_NS = 80_000_000;

    private final Context context;
    private final Set<Session> guarded = new LinkedHashSet<>();
    private long dueNs;

    public Presence(Context context) {
        this.context = context;
    }

    void add(Session session) {
        guarded.add(session);
    }

    public void remove(Session session) {
        guarded.remove(session);
    }

    public void work(Shard[] shards) {
        if (guarded.isEmpty() || context.clock().busyNs() < dueNs) {
            return;
        }
        dueNs = context.clock().busyNs() + INTERVAL_NS;
        List<Session> present = guarded.stream()
                .filter(session -> !session.livenessProof.hasEnded() && session.client.isResponsive())
                .toList();
        for (Shard shard : shards) {
            ReplicaLink primary = shard.replicas.primary();
            // Beyond the room of every attempt, so that a flood of orders can't pass for a disconnect.
            if (primary != null
                    && primary.requests.backlog() < 3L * context.settings().replicaBacklogBytes()) {
                tell(primary, shard.connectionFence, present);
            }
        }
    }

    /**
     * A connection that its session may have left must not bring back an option that the next one has dropped, and one that
     * may have a name's number must not give it one. Both still keep an option from running out.
     */
    private static void tell(ReplicaLink primary, ConnectionFence connectionFence, List<Session> present) {
        present.stream()
                .collect(Collectors.partitioningBy(
                        session -> session.hasItsNumber()
                                && connectionFence.judge(session, primary) == ConnectionFence.Verdict.GO,
                        Collectors.mapping(
                                session -> new Setting.Guard(session.key, session.graceMs), Collectors.toList())))
                .forEach((arms, guards) -> {
                    if (!guards.isEmpty()) {
                        primary.requests.presence(Setting.encode(guards), arms);
                    }
                });
    }
}
