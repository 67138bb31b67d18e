package halyard.adapter.feed;

/** What a feed node sends one that follows it. A frame is one of these as a byte, and then its fields. Both must be of one release. */
enum RelayFrame {
    LEVEL,
    SNAPSHOT,
    STATUSES,
    UPDATE,
    NOTICE,
    STATUS_CHANGE,
    IDLE,
    POSITIONS;

    static final int MAX_LENGTH = 4 << 20;
}
