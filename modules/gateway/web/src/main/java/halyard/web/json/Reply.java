package halyard.web.json;

import halyard.gateway.base.Deadline;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.net.Peer;
import org.jspecify.annotations.Nullable;

/** The way back for one request's answer, over either protocol. It never calls into a core. */
public interface Reply {
    /** The connection that asked. */
    Peer peer();

    /** On the loop's clock. Ask as the request is started. */
    default long answerByNs() {
        return Deadline.answerTimeOfInput(peer().inputSinceNs(), peer().dueToBeReadNs());
    }

    void answer(JsonOut message);

    void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite);

    void invalid(String reason);

    void unknown();

    /** For a request that no shard has seen. To a resubmission, OVERLOAD would say that its ID has no outcome. */
    default void turnAway(boolean isResubmission, RejectCause cause, int retryAfterMs) {
        if (isResubmission && cause == RejectCause.OVERLOAD) {
            unknown();
        } else {
            reject(cause, retryAfterMs, null);
        }
    }
}
