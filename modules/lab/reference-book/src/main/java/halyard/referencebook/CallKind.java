package halyard.referencebook;

/** What a call is for. Each kind has an official price of its own. */
public enum CallKind {
    OPENING,
    /** After a halt, or an interruption of continuous trading. */
    REOPENING,
    CLOSING
}
