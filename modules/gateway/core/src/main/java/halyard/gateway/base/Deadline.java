package halyard.gateway.base;

import halyard.orders.ActionKind;

/**
 * A request's time limits, on the loop's clock. It is stamped once, as the request is read, and every layer goes by it, so
 * their waits can't add up. Mutable: the core keeps no reference to it, so a port may reuse one.
 */
public final class Deadline {
    /** Of the promised 2 seconds. The rest is for the way to the gateway and the way back. */
    public static final long ANSWER_NS = 1_500_000_000;

    /** How long an order may take to be sequenced, if its client doesn't say. */
    private static final long LIFE_NS = 1_000_000_000;

    /** Of a wait in the socket, only so much counts towards the answer. A cancel must still get its chance after a pause of the gateway. */
    private static final long MAX_COUNTED_WAIT_NS = 450_000_000;

    /** More of a wait counts where that keeps the promise, as long as a takeover's time is left. */
    private static final long LATEST_ANSWER_NS = 1_800_000_000;

    private static final long LEAST_CHANCE_NS = 550_000_000;
    private static final long PAST = 0;

    private long answerByNs;
    private long expiresNs;
    private boolean isShed;

    /** For a question of the gateway's own. */
    public static Deadline from(long nowNs) {
        return new Deadline().stamp(nowNs, nowNs, false);
    }

    /** The usual expiry of an order that came no earlier than that. */
    public static long expiryOfInput(long sinceNs) {
        return Math.min(sinceNs, Long.MAX_VALUE - LIFE_NS) + LIFE_NS;
    }

    /** When a request must be answered that is read now, and came no earlier than that. */
    public static long answerTimeOfInput(long sinceNs, long nowNs) {
        long waitNs = nowNs - Math.min(sinceNs, nowNs);
        long leftNs = ANSWER_NS - Math.min(waitNs, MAX_COUNTED_WAIT_NS);
        long promisedNs = Math.max(LATEST_ANSWER_NS - waitNs, LEAST_CHANCE_NS);
        return nowNs + (waitNs < LATEST_ANSWER_NS ? Math.min(leftNs, promisedNs) : leftNs);
    }

    /** For a request that is read now, and reached this host no earlier than {@code sinceNs}. */
    public Deadline stamp(long sinceNs, long nowNs, boolean shed) {
        answerByNs = answerTimeOfInput(sinceNs, nowNs);
        expiresNs = expiryOfInput(sinceNs);
        isShed = shed;
        return this;
    }

    public Deadline expireAt(long loopNs) {
        expiresNs = Math.max(PAST, loopNs);
        return this;
    }

    /** Only a cancel is then sequenced. A resubmission still gets its first outcome. */
    public Deadline expire() {
        return expireAt(PAST);
    }

    public Deadline copy() {
        var copy = new Deadline();
        copy.answerByNs = answerByNs;
        copy.expiresNs = expiresNs;
        copy.isShed = isShed;
        return copy;
    }

    public long answerByNs() {
        return answerByNs;
    }

    public long expiresNs() {
        return expiresNs;
    }

    /** Shedding expires a new order or replace, and leaves the others their own time. */
    public long expiryOf(ActionKind kind) {
        return isShed && !kind.isUrgent() ? PAST : expiresNs;
    }

    /** Whether its connection is too far behind.  */
    public boolean isShed() {
        return isShed;
    }
}
