package halyard.client;

import halyard.orders.RejectCause;
import org.jspecify.annotations.Nullable;

/**
 * Why an action ended without an ack, or a query without an answer.
 *
 * @param cause the last retryable reject's cause, for {@link Kind#REJECTED}
 * @param retryAfterMs how long that reject asked the caller to wait before sending it again
 */
public record Failure(Kind kind, @Nullable RejectCause cause, String reason, int retryAfterMs) {
    /** What the caller may conclude. */
    public enum Kind {
        /** Not sequenced by this submission. It may be submitted again. */
        REJECTED,
        /** Malformed or not permitted, and not sequenced. */
        INVALID,
        /** It may have been sequenced. Resubmit its ID, or cancel it. */
        UNKNOWN
    }

    static final Failure IN_DOUBT = new Failure(
            Kind.UNKNOWN,
            null,
            "the action may have been sequenced: cancel it, or resubmit its ID unless you have changed its order since");

    static final Failure LOST = new Failure(
            Kind.REJECTED,
            RejectCause.UNREACHABLE,
            "it was lost with a connection, and not sequenced; it may be sent again");

    static final Failure CLOSED = new Failure(Kind.REJECTED, RejectCause.UNREACHABLE, "the client is closed");

    static final Failure NO_GATEWAY = rejected(RejectCause.UNREACHABLE, 0);

    public Failure(Kind kind, @Nullable RejectCause cause, String reason) {
        this(kind, cause, reason, 0);
    }

    static Failure rejected(RejectCause cause) {
        return rejected(cause, 0);
    }

    static Failure rejected(RejectCause cause, int retryAfterMs) {
        return new Failure(Kind.REJECTED, cause, "rejected (" + cause + "); it may be sent again", retryAfterMs);
    }

    static Failure invalid(String reason) {
        return new Failure(Kind.INVALID, null, reason);
    }
}
