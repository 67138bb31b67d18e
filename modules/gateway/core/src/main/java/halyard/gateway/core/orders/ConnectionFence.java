package halyard.gateway.core.orders;

import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.LivenessProof;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.uplink.ReplicaLink;
import halyard.orders.Generation;
import halyard.orders.SessionKey;
import halyard.shardprotocol.RivalProgram;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Decides whether a connection may still act on one shard, where its session may have gone on through another, its rival.
 * The primary tells of each rival's first attempt, and of its first after the client has come back to it. For the time before it could, the live stream shows what rivals did. A
 * connection goes on once its {@link LivenessProof} proves that its client was still using it after that. Between two connections that both have a
 * {@link Generation}, the primary decides instead.
 */
public final class ConnectionFence {
    /** How long a return to a connection counts towards its being in constant use. */
    private static final long REMEMBERED_NS = 10_000_000_000L;

    /** Less than the silence after which a client leaves a connection. */
    private static final long UNUSED_NS = 250_000_000;

    /** Longer than a fence takes to reach any gateway. */
    private static final long TRIP_NS = 100_000_000;

    /** The libraries' longest pause between pings, and the time that it takes to prove one. */
    private static final long SILENCE_NS = 350_000_000;

    private static final long NEVER = Long.MIN_VALUE;

    public enum Verdict {
        GO,
        WAIT,
        REFUSE
    }

    /** What one connection has heard. Times are on the loop's clock. */
    public static final class News {
        private long serial;
        private long toldNs = NEVER;
        /** When the last rival's fence came. Unlike the above, the connection's own use doesn't move it. */
        private long fencedNs = NEVER;

        private long actedNs = NEVER;
        /** The last epoch whose primary has raised the fence of this connection. */
        private int announcedIn;

        private long usedNs = NEVER;
        /** When it was last used behind someone else. */
        private long returnedNs = NEVER;
        /** Another connection has been announced while this one was open. */
        private boolean hasRival;
        /** Someone else has acted for the session since this connection did. */
        private boolean isPassed;

        private boolean needsNewName;
    }

    private final Context context;
    private final Shard shard;
    private final Int2ObjectHashMap<Session> sessions;

    private long lastSerial;

    public ConnectionFence(Context context, Shard shard, Int2ObjectHashMap<Session> sessions) {
        this.context = context;
        this.shard = shard;
        this.sessions = sessions;
    }

    public void onFence(ReplicaLink from, int key, long connection, boolean hasGeneration, int epoch, long raisedNs) {
        Session session = sessions.get(key);
        if (session != null && nameOf(session, from) == connection) {
            News news = newsOf(session);
            news.announcedIn = Math.max(news.announcedIn, epoch);
            return;
        }
        if (session != null) {
            tell(session, hasGeneration, raisedNs);
            context.loop().wake(); // Another poll shows that input which comes next came after this.
        }
        shard.sessionOrderQueue.forEachMassCanceller(key, each -> tell(each, hasGeneration, raisedNs));
    }

    public void onLaterGeneration(int key, long passed, RivalProgram rival) {
        shard.sessionOrderQueue.forEachMassCanceller(key, each -> each.generations.onLater(shard.index, passed, rival));
        Session session = sessions.get(key);
        if (session != null) {
            session.generations.onLater(shard.index, passed, rival);
        }
    }

    /** The live stream has an action of the session that this gateway is not waiting for. */
    void onForeignAction(Session session) {
        News news = newsOf(session);
        news.actedNs = context.loop().nanoTime();
        news.isPassed = true;
    }

    /** The same for the start of a mass cancel. */
    void onForeignMassCancel(int key) {
        Session session = sessions.get(key);
        if (session != null) {
            onForeignAction(session);
        }
        shard.sessionOrderQueue.forEachMassCanceller(key, this::onForeignAction);
    }

    /**
     * Call it as each action or mass cancel comes that must keep its place. If the session has acted elsewhere meanwhile,
     * the client has either come back to this connection, which must then fence the other, or has left it with these
     * bytes on their way. Connections that are all in constant use are let be, or they would shut each other out.
     */
    void onUse(Session session) {
        if (!isFenced(session)) {
            return;
        }
        News news = newsOf(session);
        long nowNs = context.loop().recentNanoTime();
        if (news.isPassed && (news.usedNs < nowNs - UNUSED_NS || news.returnedNs < nowNs - REMEMBERED_NS)) {
            news.needsNewName = true;
            // Earlier pings prove nothing about this input.
            news.toldNs = news.hasRival ? Math.max(news.toldNs, session.livenessProof.lastNs() - 1) : news.toldNs;
        }
        news.returnedNs = news.isPassed && news.usedNs != NEVER ? nowNs : news.returnedNs;
        news.isPassed = false;
        news.usedNs = nowNs;
    }

    /** What an attempt carries to have the connection announced, or 0 if there is no need. */
    long announcementOf(Session session, ReplicaLink primary) {
        shard.lease.sendChanges(primary); // The primary must know whom to tell, and whom to refuse.
        if (!isFenced(session)) {
            return 0;
        }
        News news = newsOf(session);
        // Not while a fence is on its way, which would then be taken for a rival's.
        if (news.needsNewName && news.announcedIn == primary.epoch) {
            news.serial = ++lastSerial;
            news.announcedIn = 0;
        }
        news.needsNewName = false;
        return news.announcedIn != primary.epoch ? nameOf(session, primary) : 0;
    }

    public Verdict judge(Session session, ReplicaLink primary) {
        if (!isFenced(session)) {
            return Verdict.GO;
        }
        if (session.generations.isPassedOn(shard.index)) {
            return Verdict.REFUSE;
        }
        LivenessProof livenessProof = session.livenessProof;
        News news = newsOf(session);
        if (livenessProof.provenNs() <= news.toldNs) {
            return livenessProof.latestNs() > news.toldNs ? Verdict.WAIT : Verdict.REFUSE;
        }
        if (livenessProof.provenNs() > primary.fencesSinceNs) {
            return Verdict.GO;
        }
        // Fresh input doesn't wait for a new epoch's start to be final, or every takeover would take longer.
        // After a silence it must: the network may have held it, and a rival's action may lie just before that start.
        boolean isFresh = livenessProof.latestNs() > primary.openedNs
                && livenessProof.latestNs() - livenessProof.provenNs() < SILENCE_NS;
        if (shard.streams.position() < primary.fencesPosition
                || !(isFresh || shard.replicas.hasStreamed(primary.epoch))) {
            return Verdict.WAIT;
        }
        // The stream didn't cover the session before it began here.
        long doubtNs = livenessProof.openedNs > primary.fencesSinceNs ? primary.fencesSinceNs : news.actedNs;
        if (livenessProof.provenNs() > doubtNs) {
            return Verdict.GO;
        }
        return livenessProof.latestNs() > Math.min(doubtNs, primary.fencesSinceNs) ? Verdict.WAIT : Verdict.REFUSE;
    }

    /** For a reduce or a mass cancel, which would rather wait for the connection's next input than be shed for an older one. */
    Verdict judgeUrgent(Session session, ReplicaLink primary) {
        Verdict verdict = judge(session, primary);
        return verdict == Verdict.REFUSE && mayBeNewer(session) ? Verdict.WAIT : verdict;
    }

    /** Whether it is held up by a fence that came so soon after its logon that it may have been raised before. */
    boolean mayBeNewer(Session session) {
        LivenessProof livenessProof = session.livenessProof;
        long fencedNs = newsOf(session).fencedNs;
        return !livenessProof.hasEnded()
                && livenessProof.provenNs() <= fencedNs
                && fencedNs - livenessProof.logonNs() < TRIP_NS;
    }

    private static boolean isFenced(Session session) {
        return SessionKey.number(session.key) != 0 && session.livenessProof.hasBegun();
    }

    /** Unlike that of any other connection, at any gateway. It is never 0. */
    private long nameOf(Session session, ReplicaLink link) {
        return (link.dialer + newsOf(session).serial) << 1 | 1;
    }

    private void tell(Session session, boolean rivalHasGeneration, long raisedNs) {
        if (rivalHasGeneration && session.generations.own() != Generation.NONE) {
            return;
        }
        News news = newsOf(session);
        if (raisedNs > Math.max(news.toldNs, session.livenessProof.openedNs)) {
            news.hasRival = true;
            news.isPassed = true;
        }
        news.toldNs = Math.max(news.toldNs, raisedNs);
        news.fencedNs = Math.max(news.fencedNs, raisedNs);
    }

    private News newsOf(Session session) {
        News news = session.rivals[shard.index];
        if (news == null) {
            news = new News();
            news.serial = ++lastSerial;

            session.rivals[shard.index] = news;
        }
        return news;
    }
}
