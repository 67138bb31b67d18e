package halyard.flow;

/** Why one record of a flow file is no good. */
final class Malformed extends Exception {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED = 60;

    Malformed(String cause) {
        super(cause, null, false, false);
    }

    /** A piece of the file, made fit for a one-line message. */
    static String quote(String text) {
        String start = text.length() > MAX_QUOTED ? text.substring(0, MAX_QUOTED) + "..." : text;
        return "'" + start.replaceAll("\\p{C}", "?") + "'";
    }

    String reason() {
        return String.valueOf(getMessage());
    }
}
