package halyard.gateway.base;

/** A position counts a shard's journal entries, from 1. */
public final class Position {
    /** In place of one that is not known. */
    public static final long NONE = -1;

    private Position() {}
}
