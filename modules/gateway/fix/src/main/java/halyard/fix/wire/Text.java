package halyard.fix.wire;

/** Fits a Text (58) to engines that keep each field in a buffer of fixed size, and throw at a longer one. */
final class Text {
    /** Philadelphia's default, less the delimiter. */
    private static final int MAX_LENGTH = 63;

    private static final String CUT = "...";

    private Text() {}

    /** It keeps whole clauses if it can, since a reason comes before its advice. */
    static CharSequence fitted(CharSequence text) {
        if (text.length() <= MAX_LENGTH) {
            return text;
        }
        String whole = text.toString();
        int clauseEnd = Math.max(whole.lastIndexOf("; ", MAX_LENGTH), whole.lastIndexOf(", and ", MAX_LENGTH));
        return clauseEnd > 0 ? whole.substring(0, clauseEnd) : whole.substring(0, MAX_LENGTH - CUT.length()) + CUT;
    }
}
