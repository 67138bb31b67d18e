package halyard.replication;

import halyard.journal.StateFile;
import halyard.orders.FeatureLevel;
import org.jspecify.annotations.Nullable;

/** What a replica knows of the {@link FeatureLevel} in force, and of the highest that each of its shard's nodes knows. */
public final class Levels {
    public static final int NO_GATEWAY = 0;

    private final StateFile state;
    private final Peer[] peers;
    private int oldestGateway = NO_GATEWAY;

    Levels(StateFile state, Peer[] peers) {
        this.state = state;
        this.peers = peers;
    }

    public int inForce() {
        return Math.max(FeatureLevel.OLDEST_PEER, state.format());
    }

    public int oldestGateway() {
        return oldestGateway;
    }

    public void update(int matched, int ofOldestGateway) {
        state.raiseFormat(matched);
        oldestGateway = ofOldestGateway;
    }

    /** Why the shard can't be raised to a level now, or null. */
    public @Nullable String objectionTo(int level) {
        if (level > Math.max(inForce(), knownToAll())) {
            return "a replica is away, or its release doesn't know feature level " + level;
        }
        return oldestGateway != NO_GATEWAY && oldestGateway < level
                ? "a gateway's release doesn't know feature level " + level
                : null;
    }

    private int knownToAll() {
        return Math.min(FeatureLevel.CURRENT, Math.min(peers[0].level, peers[1].level));
    }
}
