package halyard.check;

/** Whether anything may be put down to orders with terms, or to calls. */
public enum MarketUse {
    /** The venue is known to have had none, whatever its feed claims. */
    NONE,
    /** Only if the record has an attempt with terms, a call or a bust. */
    AS_RECORDED,
    /** The venue may have had some that the record doesn't show. */
    ANY
}
