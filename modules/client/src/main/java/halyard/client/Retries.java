package halyard.client;

/** Which actions the client sends again by itself. It always uses the same ID. */
public enum Retries {
    /** Those that were rejected, and those in doubt. */
    ALL,
    /** Only those in doubt. A reject of any other goes to the caller. */
    IN_DOUBT,
    /** None. An action in doubt fails as unknown unless the report stream soon brings its ack. */
    NONE
}
