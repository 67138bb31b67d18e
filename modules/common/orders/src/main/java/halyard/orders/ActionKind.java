package halyard.orders;

/** What a client asks for. The order of the constants is stored and sent. */
public enum ActionKind {
    NEW,
    CANCEL,
    REDUCE,
    REPLACE;

    /** Cancels and reduces only take risk away, so they are served first. */
    public boolean isUrgent() {
        return this == CANCEL || this == REDUCE;
    }
}
