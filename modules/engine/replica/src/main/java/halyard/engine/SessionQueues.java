package halyard.engine;

import org.agrona.collections.Int2ObjectHashMap;

/** A queue for each session that has had to wait lately. */
final class SessionQueues {
    /** Long enough that a session in steady use keeps its queue, and so makes no garbage. */
    private static final long KEPT_NS = 10_000_000_000L;

    private final AttemptQueue.Unpacker unpacker;
    private final Int2ObjectHashMap<SessionQueue> queues = new Int2ObjectHashMap<>();
    private long nextSweepNs;

    SessionQueues(AttemptQueue.Unpacker unpacker) {
        this.unpacker = unpacker;
    }

    int size() {
        return queues.size();
    }

    boolean hasWaiting(int session) {
        SessionQueue queue = queues.get(session);
        return queue != null && !queue.isEmpty();
    }

    SessionQueue use(int session, long nowNs) {
        SessionQueue queue = queues.get(session);
        if (queue == null) {
            queue = new SessionQueue(unpacker);
            queues.put(session, queue);
        }
        queue.usedNs = nowNs;
        return queue;
    }

    void forgetIdle(long nowNs) {
        if (nowNs < nextSweepNs) {
            return;
        }
        nextSweepNs = nowNs + KEPT_NS;
        int before = queues.size();
        for (var each = queues.values().iterator(); each.hasNext(); ) {
            SessionQueue queue = each.next();
            if (queue.isEmpty() && nowNs - queue.usedNs > KEPT_NS) {
                each.remove();
            }
        }
        if (queues.size() < before / 2) {
            queues.compact();
        }
    }
}
