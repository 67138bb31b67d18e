package halyard.client;

import halyard.orders.RejectCause;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why an action ended without an ack, or a query without an answer.
 *
 * @param cause the last retryable reject's cause, for {@link Kind#REJECTED}
 */
public record Failure(Kind kind, @Nullable RejectCause cause, String reason) {
    /** What the caller may conclude. */
    public enum Kind {
        /** Not sequenced by this submission. It may be submitted again. */
        REJECTED,
        /** Malformed or not permitted, and not sequenced. */
        INVALID,
        /** It may have been sequenced. Resubmit its ID, or cancel it. */
        UNKNOWN
    }

    static final Failure IN_DOUBT =
            new Failure(Kind.UNKNOWN, null, "the action may have been sequenced: resubmit its ID, or cancel it");

    // Made once, because an overloaded venue rejects at the rate of the order path.
    private static final List<Failure> REJECTS = Arrays.stream(RejectCause.values())
            .map(cause -> new Failure(Kind.REJECTED, cause, "rejected (" + cause + "); it may be sent again"))
            .toList();

    static Failure rejected(RejectCause cause) {
        return REJECTS.get(cause.ordinal());
    }

    static Failure invalid(String reason) {
        return new Failure(Kind.INVALID, null, reason);
    }
}
