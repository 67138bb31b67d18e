package halyard.check;

import halyard.orders.Sharding;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The stretches of each shard's history over which a session was told that it had all its reports. */
final class Coverage {
    /** A firm's session. The record knows a firm by its accounts. */
    record Session(int number, int firstAccount, int lastAccount, int shardCount) {}

    /** The positions above {@code after}, up to and with {@code through}. */
    private record Span(Session session, int shard, long after, long through) {}

    private final Map<Integer, Queue<Span>> spans = new ConcurrentHashMap<>();

    void add(Session session, int shard, long after, long through) {
        spans.computeIfAbsent(session.number, number -> new ConcurrentLinkedQueue<>())
                .add(new Span(session, shard, after, through));
    }

    /** Whether the record must hold all reports that a session of an account's firm was due for an action. */
    boolean covers(int sessionNumber, int account, Stamp stamp) {
        Queue<Span> candidates = spans.get(sessionNumber);
        if (candidates != null) {
            for (Span span : candidates) {
                if (account >= span.session.firstAccount
                        && account <= span.session.lastAccount
                        && span.shard == Sharding.shardOf(stamp.instrument, span.session.shardCount)
                        && stamp.position > span.after
                        && stamp.position <= span.through) {
                    return true;
                }
            }
        }
        return false;
    }
}
