package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.runtime.Loop;
import halyard.shardprotocol.ProgramStart;
import halyard.shardprotocol.RivalProgram;
import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One connection's {@link Generation}. Set it before its first action. */
public final class SessionGenerations {
    private final GatewayCore core;
    private final Session session;

    private final BitSet passedOn = new BitSet();
    private long own = Generation.NONE;
    private ProgramStart start = ProgramStart.UNKNOWN;
    private OptionalLong offeredNs = OptionalLong.empty();

    SessionGenerations(GatewayCore core, Session session) {
        this.core = core;
        this.session = session;
    }

    /** Takes one that the client has sent in answer to its offer, or else behind its logon. */
    public @Nullable String take(long generation, long ageMicros) {
        return take(generation, startAt(ageMicros));
    }

    /** Takes the client's own. Returns why that can't be done, or null. */
    public @Nullable String take(long generation, ProgramStart itsStart) {
        if (SessionKey.number(session.key) == 0 || own != Generation.NONE) {
            return "a connection has one generation, and session 0 has none";
        }
        String problem = Generation.problem(generation, core.wallMicros());
        if (problem == null) {
            assign(generation, itsStart);
        }
        return problem;
    }

    /** For a protocol whose clients have none, before its logon is answered. */
    public void assign(long generation) {
        assign(generation, startAt(0));
    }

    private void assign(long generation, ProgramStart itsStart) {
        if (session.isOpen()) {
            own = generation;
            start = itsStart;
            core.presence.onLogon(session);
        }
    }

    public long own() {
        return own;
    }

    public ProgramStart start() {
        return start;
    }

    void onOffer() {
        offeredNs = OptionalLong.of(core.context.loop().nanoTime());
    }

    /** A program that asks for an offer, and gives no age, counts from its logon. */
    private ProgramStart startAt(long ageMicros) {
        Loop loop = core.context.loop();
        long logonNs = session.livenessProof.openedNs;
        // One that was sent with its logon may have lain in the socket.
        long sinceNs = offeredNs.orElse(Math.min(logonNs, session.livenessProof.lastNs()));
        return offeredNs.isPresent() && ageMicros <= 0
                ? new ProgramStart(loop.clockId(), logonNs, logonNs)
                : ProgramStart.ofAge(loop.clockId(), ageMicros, sinceNs, loop.nanoTime());
    }

    public boolean isPassedOn(int shard) {
        return passedOn.get(shard);
    }

    /** Ends the connection if it has the generation that was passed. */
    public void onLater(int shard, long passed, RivalProgram rival) {
        if (own == Generation.NONE || own != passed) {
            return;
        }
        if (session.isOpen() && passedOn.isEmpty()) {
            session.client.onLaterGeneration(shard, rival);
            core.presence.dismiss(session);
        }
        passedOn.set(shard);
    }
}
