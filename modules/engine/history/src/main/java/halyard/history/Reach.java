package halyard.history;

/** How far a lookup goes for its answer, from the quickest to the slowest. */
public enum Reach {
    MEMORY,
    DISK,
    /** The archive, or a peer's copy of a block that can't be read here. */
    ARCHIVE
}
