package halyard.gateway.base;

/** Why the core ended a session. */
public enum EndCause {
    TOO_SLOW,
    SUPERSEDED,
    /** A cursor is not in the shard's history. */
    BAD_CURSOR,
    /** This gateway's view of a shard was of an earlier era. */
    OUTDATED,
    /** Its firm has other accounts now, history can't be read, or the gateway had an internal error. It may log on again. */
    UNAVAILABLE,
    /** The venue file no longer has its key. Or its number is a FIX name's. */
    REVOKED
}
