package halyard.shardprotocol;

/** What a {@link NameResolver} made of a list. */
public enum Resolution {
    /** The first ID has been sequenced. */
    SEQUENCED,
    /** The first ID has not been sequenced, though a new order may yet come with it. */
    UNUSED,
    /** The list is cut or leads to another order than expected. A later one may do. */
    UNDECIDED,
    /** An ID on the way has been used for another order, and there is no telling which was meant. */
    AMBIGUOUS,
    /** The use of an ID is not at hand. */
    PENDING;

    public boolean hasFirstId() {
        return this == SEQUENCED || this == UNUSED;
    }
}
