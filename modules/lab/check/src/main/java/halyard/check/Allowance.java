package halyard.check;

/** Something that no record shows. What only it would explain is a violation, unless the check is told to allow it. */
public enum Allowance {
    RISK_LIMITS,
    DESK_CANCELS,
    DELISTINGS,

    /** Sessions outside the record amended its parked stops, of which neither the feed nor the owner is told. */
    SHARED_STOPS,
    /** An end of day, a block or another client's mass cancel was about to take a quote that was then renewed. */
    SWEPT_QUOTES
}
