package halyard.client;

import java.util.function.LongSupplier;

/**
 * One shard's barrier on the connection in use. It passes behind the reports of all that earlier connections have had
 * sequenced, and from then on the shard takes only their cancels.
 */
final class Barrier {
    private static final long NONE = 0;
    private static final long OVERDUE_CHECK_NS = 10_000_000;

    private final int shard;
    private final LongSupplier requests;
    private long request = NONE;
    private long sentNs;
    private int rejects;
    private long notBeforeNs;

    Barrier(int shard, LongSupplier requests) {
        this.shard = shard;
        this.requests = requests;
    }

    boolean hasRequest(long number) {
        return request == number;
    }

    /** Sends it if none is under way, and returns when to call again while it is needed. */
    long ask(Connection on, long nowNs) {
        if (request == NONE) {
            if (nowNs < notBeforeNs) {
                return notBeforeNs;
            }
            request = requests.getAsLong();
            sentNs = nowNs;
            on.sendBarrier(request, shard);
        }
        return Math.max(sentNs + Connection.LIMIT_AFTER_STALL_NS, nowNs + OVERDUE_CHECK_NS);
    }

    void requireAnswer(Connection on, long nowNs) {
        if (request != NONE) {
            on.requireAnswer(sentNs, nowNs);
        }
    }

    void onRejected(long nowNs, int retryAfterMs) {
        request = NONE;
        notBeforeNs = nowNs + Backoff.afterNs(++rejects, retryAfterMs);
    }

    /** It has passed, or its connection has ended. */
    void reset() {
        request = NONE;
        rejects = 0;
        notBeforeNs = 0;
    }
}
