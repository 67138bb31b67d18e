package halyard.shardprotocol;

/** What the {@link NamingRule} made of a request. */
public enum Resolution {
    ORDER,
    /** The ID has not been sequenced, though a new order may yet come with it. */
    UNUSED,
    /** The ID has been sequenced, and will never mean an order. */
    NO_ORDER,
    /** A replace's order came after its gateway had looked for it. Another attempt will be checked against it. */
    UNCHECKED,
    /** It may mean another order than its sender did. */
    AMBIGUOUS,
    /** An ID's meaning is not at hand. */
    PENDING;

    public boolean hasFirstId() {
        return this == ORDER || this == UNUSED || this == NO_ORDER;
    }
}
