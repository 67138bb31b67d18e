package halyard.fix.orders;

import halyard.gateway.directory.UnknownName;
import org.jspecify.annotations.Nullable;

/** A request that can be read, but is wrong. */
final class Invalid extends RuntimeException {
    // Values of OrdRejReason.
    static final int UNKNOWN_SYMBOL = 1;
    static final int UNSUPPORTED_TERMS = 11;
    static final int WRONG_QUANTITY = 13;
    static final int UNKNOWN_ACCOUNT = 15;
    static final int OTHER = 99;
    private static final long serialVersionUID = 1;

    final int reason;
    final String text;

    /** If it has one, it holds only once that is denied. */
    final transient @Nullable UnknownName name;

    Invalid(int reason, String text) {
        this(reason, text, null);
    }

    Invalid(int reason, String text, @Nullable UnknownName name) {
        super(null, null, false, false);
        this.reason = reason;
        this.text = text;
        this.name = name;
    }
}
