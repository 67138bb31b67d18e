package halyard.runtime;

/** What a holder of the venue's credentials is. A replica decides by it what a link may ask for. */
public enum Role {
    ENGINE,
    GATEWAY,
    /** It serves the public, so it may only read. */
    FEED,
    OPERATOR
}
