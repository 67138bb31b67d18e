package halyard.web.json;

/** Every name that a request may hold, in its body or its query. */
public enum Field {
    TYPE,
    REQUEST,
    ACCOUNT,
    INSTRUMENT,
    CLIENT_ID,
    REF_ID,
    EARLIER_IDS,
    FIRST_ID,
    SIDE,
    TIME_IN_FORCE,
    PRICE,
    QUANTITY,
    RESUBMISSION,
    DEADLINE_NS,
    ATTEMPT_TAG,
    SESSION,
    SCOPE,
    CANCEL_ON_DISCONNECT_MS,
    STARTED_MICROS,
    GENERATION,
    WANTS_GENERATION,
    DEFERS_START,
    CLOCK_NS,
    FIRST_LOGON,
    KEY,
    VENUE_ID,
    CURSOR,
    CURSORS,
    INSTRUMENTS,
    SNAPSHOT,
    STATUS,
    LEVELS,
    LIMIT,
    SHARD,
    POSITION,
    REPORT_NUMBER,
    ERA,
    SEEN;

    @Override
    public String toString() {
        return Names.of(this);
    }
}
