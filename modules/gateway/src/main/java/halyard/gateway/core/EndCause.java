package halyard.gateway.core;

/** Why the core ended a session. */
public enum EndCause {
    TOO_SLOW,
    SUPERSEDED
}
