package halyard.fix.wire;

/** Values of FIX's fields that both requests and reports have. */
public final class Values {
    // Of OrdType.
    public static final char MARKET = '1';
    public static final char LIMIT = '2';
    public static final char STOP = '3';
    public static final char STOP_LIMIT = '4';

    // Of TimeInForce.
    public static final char GOOD_TILL_DATE = '6';

    // Of MassCancelRequestType.
    public static final char ONE_INSTRUMENT = '1';
    public static final char ALL_INSTRUMENTS = '7';

    private Values() {}
}
