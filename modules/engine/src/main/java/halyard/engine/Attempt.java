package halyard.engine;

import halyard.orders.Action;
import halyard.orders.RejectCause;

/** An action that a gateway has sent, with whom to answer. Mutable and reused. */
final class Attempt {
    final Action action = new Action();
    Replies replies;
    long number;
    boolean resubmission;
    long arrivedNs;
    /** For a repeat of an action in flight: that action's batch. */
    long awaitedBatch;
    /** What to answer if its ID turns out to be new. */
    RejectCause missCause = RejectCause.OVERLOAD;

    Attempt(Replies replies) {
        this.replies = replies;
    }

    void reject(RejectCause cause) {
        replies.reject(number, cause);
    }
}
