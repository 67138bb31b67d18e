package halyard.floor;

/** How a replica makes its journal durable. */
public enum SyncMode {
    /** One write that passes the page cache by and is durable when it returns. */
    WRITE_THROUGH,
    /** A write to the page cache, and then fdatasync. */
    FDATASYNC,
    /** Nothing is written, which shows what the disks cost. */
    NONE
}
