package halyard.history;

/** What history knows of a client ID. */
public enum IdState {
    /** No action has had it, and no cancel has reserved it. */
    ABSENT,
    /** No action has had it, but a cancel has reserved it. */
    RESERVED,
    /** An action has had it. */
    SEQUENCED,
    /** Not known yet. Ask again once {@link History#progress} has changed. */
    PENDING
}
