package halyard.web.json;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.net.Peer;
import org.jspecify.annotations.Nullable;

/** The way back for one request's answer, over either protocol. It never calls into a core. */
public interface Reply {
    /** The connection that asked. */
    Peer peer();

    void answer(JsonOut message);

    void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite);

    void invalid(String reason);
}
