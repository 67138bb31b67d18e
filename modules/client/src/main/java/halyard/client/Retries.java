package halyard.client;

import halyard.orders.ActionKind;

/** Which actions the client sends again by itself, within its patience. It always uses the same ID, and sends only cancels behind a later action on the shard. */
public enum Retries {
    /** Those in doubt, and all that were rejected. The caller hears of a reject when the patience ends, or a later action has passed it. */
    ALL,
    /** Those in doubt, and rejected cancels. Any other reject goes to the caller at once. The default. */
    IN_DOUBT,
    /** None. An action in doubt gets its ack from the report stream, or fails. */
    NONE;

    boolean resendsRejected(ActionKind kind) {
        return this == ALL || (this == IN_DOUBT && kind == ActionKind.CANCEL);
    }
}
