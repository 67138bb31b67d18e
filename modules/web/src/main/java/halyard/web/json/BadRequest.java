package halyard.web.json;

/** Something that the client must change. Its message is for the client. */
public final class BadRequest extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 48;

    public BadRequest(String reason) {
        super(reason, null, false, false);
    }

    /** The client's own text, short enough for a message. */
    public static String quote(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }

    public String reason() {
        return String.valueOf(getMessage());
    }
}
