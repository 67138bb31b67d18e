package halyard.referencebook;

/** Why something happened to an order. */
public enum Cause {
    /** A new, cancel, reduce or replace. */
    ACTION,
    /** One side of a quote. */
    QUOTE,
    SELF_TRADE,
    /** A trade reached its stop price. */
    TRIGGER,
    EXPIRY,
    /** It bought in an uncross, or was for the auction only and is left over. */
    UNCROSS,
    /** Its account's market-maker protection tripped. */
    PROTECTION,
    /** An operator cancelled this one order. */
    OPERATOR,
    /** Its account or firm is blocked. */
    BLOCK,
    END_OF_DAY,
    DELISTING
}
