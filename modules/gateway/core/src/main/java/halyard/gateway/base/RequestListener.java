package halyard.gateway.base;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** What any package may tell a session's client. Arguments are valid only during a call. */
public interface RequestListener {
    /** Bytes that the client has yet to take. The core paces streams by it. */
    int backlog();

    void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite);

    void onInvalid(long request, String reason);

    void onUnknown(long request);

    /** The core has ended the session. */
    void onEnded(EndCause cause, String reason);
}
