package halyard.load;

/** What happened to a row, as a sending thread tells the tally. */
enum Sample {
    OFFERED,
    /** The row was left out, because the order that it names was rejected. */
    SKIPPED,
    /** Its detail is the ack's position, or 0 for a repeat. */
    ACKED,
    /** The row's first attempt was rejected. The detail is the cause's ordinal. */
    FIRST_REJECT,
    /** The first reject of a cancel that its client did not hide. */
    CANCEL_GIVEN_BACK,
    /** An attempt after the first was sent. */
    RETRIED,
    /** An attempt was left in doubt. */
    DOUBTED,
    /** The row ends with a reject, because retries are off. */
    REJECTED,
    /** The row was rejected until it was too late to send it. */
    ABANDONED,
    INVALID,
    /** The row ends in doubt, because retries are off. */
    UNKNOWN;

    /** Offsets in a queued sample. Times count from the start of the run. */
    static final int NOW_NS = 0;

    static final int SCHEDULED_NS = 8;
    static final int DETAIL = 16;
    static final int SHARD = 24;
    static final int SITE = 28;
    static final int IS_CANCEL = 29;
    static final int SEQUENCED_NS = 32;
    static final int LENGTH = 40;

    private static final Sample[] ALL = values();

    static Sample ofTypeId(int typeId) {
        return ALL[typeId - 1];
    }

    int typeId() {
        return ordinal() + 1;
    }
}
