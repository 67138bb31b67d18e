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
    END_OF_DAY,
    /** A good-till-date order's time had come. */
    EXPIRY,
    /** It was only for an auction, which is over. */
    END_OF_AUCTION,
    /** It was a quote, and its account's protection tripped. */
    PROTECTION,
    /** An operator cancelled this one order. */
    OPERATOR,
    DELISTING,
    /** An incoming order of its account reached it. Only a {@link Cut} has this cause or the next. */
    SELF_TRADE,
    /** It was a quote, and the account's next one took its place. */
    REQUOTE;

    private static final CancelCause[] ALL = values();

    /** Throws {@link MalformedDataException} for an unknown code. */
    public static CancelCause of(int code) {
        return ByteReader.constant(ALL, code);
    }
}
