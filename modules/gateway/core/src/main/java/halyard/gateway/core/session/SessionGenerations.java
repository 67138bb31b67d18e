package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** One connection's {@link Generation}. Set it before its first action. */
public final class SessionGenerations {
    private final GatewayCore core;
    private final Session session;

    private final BitSet passedOn = new BitSet();
    private long own = Generation.NONE;

    SessionGenerations(GatewayCore core, Session session) {
        this.core = core;
        this.session = session;
    }

    /** Takes the client's own. Returns why that can't be done, or null. */
    public @Nullable String take(long generation) {
        if (SessionKey.number(session.key) == 0 || own != Generation.NONE) {
            return "a connection has one generation, and session 0 has none";
        }
        String problem = Generation.problem(generation, core.wallMicros());
        if (problem == null) {
            assign(generation);
        }
        return problem;
    }

    /** For a protocol whose clients have none, before its logon is answered. */
    public void assign(long generation) {
        if (session.isOpen()) {
            own = generation;
            core.presence.onLogon(session);
        }
    }

    public long own() {
        return own;
    }

    public boolean isPassedOn(int shard) {
        return passedOn.get(shard);
    }

    /** Ends the connection if that is above its own. */
    public void onLater(int shard, long generation, boolean isConnected) {
        if (own == Generation.NONE || own >= generation) {
            return;
        }
        if (session.isOpen() && passedOn.isEmpty()) {
            session.client.onLaterGeneration(shard, generation, isConnected);
            core.presence.dismiss(session);
        }
        passedOn.set(shard);
    }
}
