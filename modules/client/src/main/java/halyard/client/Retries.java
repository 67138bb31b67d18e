package halyard.client;

import halyard.orders.ActionKind;

/** Which actions the client sends again by itself, within its patience. It always uses the same ID, and sends none behind a later action on its order. */
public enum Retries {
    /** Those in doubt, and all that were rejected. The caller hears of a reject only when the patience ends. */
    ALL,
    /** Those in doubt, and rejected cancels. Any other reject goes to the caller at once. The default. */
    IN_DOUBT,
    /** None. An action in doubt fails as unknown unless the report stream brings its ack in time. */
    NONE;

    boolean resendsRejected(ActionKind kind) {
        return this == ALL || (this == IN_DOUBT && kind == ActionKind.CANCEL);
    }
}
