package halyard.orders;

/** Why the venue itself cancelled an order. The order of the constants is stored and sent. */
public enum CancelCause {
    /** The action is a client's own. */
    NONE,
    MASS_CANCEL,
    /** The order's session asked for cancel-on-disconnect, and stayed away. */
    DISCONNECT,
    /** An operator blocked the firm. */
    BLOCK,
    /** An operator ended the day, and the order was only for the day. */
    END_OF_DAY;

    private static final CancelCause[] ALL = values();

    /** Throws {@link MalformedDataException} for an unknown code. */
    public static CancelCause of(int code) {
        return ByteReader.constant(ALL, code);
    }
}
