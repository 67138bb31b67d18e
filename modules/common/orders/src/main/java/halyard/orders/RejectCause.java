package halyard.orders;

/** Why an attempt was not sequenced and may be sent again. The order of the constants is sent. */
public enum RejectCause {
    /** A queue is full, or work has waited too long. */
    OVERLOAD,
    /** The shard has no confirmed primary. */
    NO_PRIMARY,
    /** The attempt went to an epoch that ended without it. */
    EPOCH_ENDED,
    /** This gateway can't reach the primary. */
    UNREACHABLE,
    /** The shard's disks are nearly full. Cancels are still taken, within each firm's share. */
    DISK_FULL,
    /** The session is past its firm's rate limit. Cancels are still taken. */
    RATE_LIMIT,
    /** The firm has its share of the resting orders that the shard has memory for. All that can't add one is taken. */
    BOOK_FULL,
    /** The shard has been recovered from one site, and its operator has yet to open it. Cancels are taken. */
    RECOVERING;
}
