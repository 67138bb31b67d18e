package halyard.gateway.core;

import halyard.orders.SessionKey;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides whether a connection may still act on one shard, where its session may have gone on through another, its rival.
 * The primary tells of each rival's first attempt. For the time before it could, the live stream shows what rivals did. A
 * connection goes on once its {@link Input} proves that its client was still using it after that.
 */
final class Rivals {
    /** For a logon that lay unread while its rival was told of. */
    private static final long REMEMBERED_NS = 10_000_000_000L;

    private static final long NEVER = Long.MIN_VALUE;

    enum Verdict {
        GO,
        WAIT,
        REFUSE
    }

    /** What one connection has heard. Times are on the loop's clock. */
    static final class News {
        private long serial;
        private long toldNs;
        private long actedNs = NEVER;
        /** The last epoch whose primary has told all gateways of this connection. */
        private int announcedIn;
    }

    private final Context context;
    private final Shard shard;
    private final Int2ObjectHashMap<Session> sessions;
    private Long2LongHashMap recent = new Long2LongHashMap(NEVER);
    private Long2LongHashMap older = new Long2LongHashMap(NEVER);
    private long recentSinceNs;
    private long lastSerial;

    Rivals(Context context, Shard shard, Int2ObjectHashMap<Session> sessions) {
        this.context = context;
        this.shard = shard;
        this.sessions = sessions;
        recentSinceNs = context.loop().nanoTime();
    }

    void onFence(ReplicaLink from, int key, long connection, int epoch, long raisedNs) {
        Session session = sessions.get(key);
        if (session != null && nameOf(session, from) == connection) {
            News news = newsOf(session);
            news.announcedIn = Math.max(news.announcedIn, epoch);
            return;
        }
        if (session != null) {
            tell(session, raisedNs);
            context.loop().wake(); // Another poll shows that input which comes next came after this.
        }
        shard.holds.forEachMassCanceller(key, each -> tell(each, raisedNs));
        if (raisedNs - recentSinceNs > REMEMBERED_NS) {
            recentSinceNs = raisedNs;
            older = recent;
            recent = new Long2LongHashMap(NEVER);
        }
        recent.put(key, Math.max(raisedNs, recent.get(key)));
    }

    /** The live stream has an action of the session that this gateway is not waiting for. */
    void onForeignAction(Session session) {
        newsOf(session).actedNs = context.loop().nanoTime();
    }

    /** What an attempt carries to have the connection announced, or 0 if there is no need. */
    long announcementOf(Session session, ReplicaLink primary) {
        return isFenced(session) && newsOf(session).announcedIn != primary.epoch ? nameOf(session, primary) : 0;
    }

    Verdict judge(Session session, ReplicaLink primary) {
        if (!isFenced(session)) {
            return Verdict.GO;
        }
        News news = newsOf(session);
        Input input = session.input;
        if (input.provenNs() <= news.toldNs) {
            return input.latestNs() > news.toldNs ? Verdict.WAIT : Verdict.REFUSE;
        }
        if (input.provenNs() > primary.fencesSinceNs) {
            return Verdict.GO;
        }
        // Fresh input doesn't wait for a new epoch's start to be final, or every takeover would take longer.
        boolean isFresh = input.latestNs() > primary.fencesSinceNs;
        if (shard.streams.position() < primary.fencesPosition
                || !(isFresh || shard.replicas.hasStreamed(primary.epoch))) {
            return Verdict.WAIT;
        }
        // The stream didn't cover the session before it began here.
        long doubtNs = input.openedNs > primary.fencesSinceNs ? primary.fencesSinceNs : news.actedNs;
        if (input.provenNs() > doubtNs) {
            return Verdict.GO;
        }
        return input.latestNs() > Math.min(doubtNs, primary.fencesSinceNs) ? Verdict.WAIT : Verdict.REFUSE;
    }

    private static boolean isFenced(Session session) {
        return SessionKey.number(session.key) != 0 && session.input.hasBegun();
    }

    /** Unlike that of any other connection, at any gateway. It is never 0. */
    private long nameOf(Session session, ReplicaLink link) {
        return (link.dialer + newsOf(session).serial) << 1 | 1;
    }

    private void tell(Session session, long raisedNs) {
        News news = newsOf(session);
        news.toldNs = Math.max(news.toldNs, raisedNs);
    }

    private News newsOf(Session session) {
        News news = session.rivals[shard.index];
        if (news == null) {
            news = new News();
            news.serial = ++lastSerial;
            long toldNs = Math.max(recent.get(session.key), older.get(session.key));
            news.toldNs = Math.max(toldNs, session.input.openedNs - REMEMBERED_NS);
            session.rivals[shard.index] = news;
        }
        return news;
    }
}
