package halyard.orders;

/** What a call is for. Each kind has an official price of its own. The order of the constants is stored. */
public enum CallKind {
    OPENING,
    /** After a halt, or an interruption of continuous trading. */
    REOPENING,
    CLOSING
}
