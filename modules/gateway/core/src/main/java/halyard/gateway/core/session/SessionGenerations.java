package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** One connection's {@link Generation} on each shard. Set them before its first action. */
public final class SessionGenerations {
    private final GatewayCore core;
    private final Session session;
    private final long[] byShard;
    private final BitSet passedOn = new BitSet();

    SessionGenerations(GatewayCore core, Session session) {
        this.core = core;
        this.session = session;
        byShard = new long[core.shards.length];
    }

    /** Takes the client's own. Returns why that can't be done, or null. */
    public @Nullable String take(long generation) {
        if (SessionKey.number(session.key) == 0 || byShard[0] != Generation.NONE) {
            return "a connection has one generation, and session 0 has none";
        }
        String problem = Generation.problem(generation, core.wallMicros());
        if (problem == null) {
            assign(shard -> generation);
        }
        return problem;
    }

    /** For a protocol whose logon is journaled on each shard. */
    public void assign(IntToLongFunction ofShard) {
        if (session.isOpen()) {
            Arrays.setAll(byShard, ofShard);
            core.presence.onLogon(session);
        }
    }

    public long on(int shard) {
        return byShard[shard];
    }

    public boolean isPassedOn(int shard) {
        return passedOn.get(shard);
    }

    /** Ends the connection if that is above its own. */
    public void onLater(int shard, long generation) {
        if (byShard[shard] == Generation.NONE || byShard[shard] >= generation) {
            return;
        }
        if (session.isOpen() && passedOn.isEmpty()) {
            session.client.onLaterGeneration(shard, generation);
            core.presence.dismiss(session);
        }
        passedOn.set(shard);
    }
}
