package halyard.engine;

import halyard.orders.Action;
import halyard.orders.RejectCause;

/** An action that a gateway has sent, with whom to answer. Mutable and reused. */
final class Attempt {
    final Action action = new Action();
    Replies replies;
    long number;
    /** The only epoch that may sequence it. */
    int epoch;

    boolean resubmission;
    /** Its session's grace period for cancel-on-disconnect, or 0. */
    int graceMs;
    /** When it would have arrived if no buffer had held it up. */
    long arrivedNs;
    /** How long after {@link #arrivedNs} it may still be sequenced, if it is a new order or a replace. */
    long lifeNs;

    long queuedNs;
    /** For a repeat of an action in flight: that action's batch. */
    long awaitedBatch;
    /** What to answer if its ID turns out to be new. */
    RejectCause missCause = RejectCause.OVERLOAD;

    Attempt(Replies replies) {
        this.replies = replies;
    }

    boolean hasExpired(long nowNs) {
        return !action.kind.isUrgent() && nowNs - arrivedNs > lifeNs;
    }

    void reject(RejectCause cause) {
        replies.reject(number, cause);
    }
}
