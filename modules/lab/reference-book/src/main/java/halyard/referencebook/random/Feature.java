package halyard.referencebook.random;

/** A part of the rules that {@link RandomInputs} may use, so that an engine can be compared one part at a time. */
public enum Feature {
    /** Trading states, bands, size limits, a firm's block and the end of a day. */
    CONTROLS,
    AUCTIONS,
    CORRIDORS,
    /** With blocked accounts. */
    RISK_LIMITS,
    STOPS,
    EXPIRY,
    /** An operator's cancels, busts and delisting. */
    DESK,
    /** With protection. */
    QUOTES,
    ICEBERGS,
    SELF_TRADE_MODES
}
