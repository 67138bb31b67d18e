package halyard.orders;

/** The prices that a book keeps from its trades: the last, the static reference, and each official one. The order is stored. */
public enum KeptPrice {
    LAST,
    STATIC,
    OPENING,
    REOPENING,
    CLOSING;

    public static KeptPrice officialOf(CallKind kind) {
        return valueOf(kind.name());
    }

    /** Only for an official price. */
    public CallKind callKind() {
        return CallKind.valueOf(name());
    }
}
