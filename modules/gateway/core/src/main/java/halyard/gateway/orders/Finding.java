package halyard.gateway.orders;

/** What {@link Triage} knows of the order that a paced cancel names. */
enum Finding {
    AWAITED,
    /** Its order is open, or on its way from this gateway. */
    OPEN,
    /** Also for a reduce, and where the replica can't be asked. */
    NOT_OPEN
}
