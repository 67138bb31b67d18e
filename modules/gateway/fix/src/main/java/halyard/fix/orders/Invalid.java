package halyard.fix.orders;

/** A request that can be read, but is wrong. */
final class Invalid extends RuntimeException {
    // Values of OrdRejReason.
    static final int UNKNOWN_SYMBOL = 1;
    static final int UNSUPPORTED_TERMS = 11;
    static final int WRONG_QUANTITY = 13;
    static final int UNKNOWN_ACCOUNT = 15;
    static final int OTHER = 99;
    /** Not one of them: the request gets a retryable reject. */
    static final int MAYBE_LISTED = -1;

    private static final long serialVersionUID = 1;

    final int reason;
    final String text;

    Invalid(int reason, String text) {
        super(null, null, false, false);
        this.reason = reason;
        this.text = text;
    }
}
