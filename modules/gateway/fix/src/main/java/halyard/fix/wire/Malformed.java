package halyard.fix.wire;

/** Why a message gets a session-level Reject. */
public final class Malformed extends RuntimeException {
    // Values of SessionRejectReason.
    public static final int INVALID_TAG = 0;
    public static final int TAG_MISSING = 1;
    public static final int TAG_NOT_FOR_THIS_TYPE = 2;
    public static final int NO_VALUE = 4;
    public static final int WRONG_VALUE = 5;
    public static final int WRONG_FORMAT = 6;
    public static final int WRONG_COMP_ID = 9;
    public static final int WRONG_TIME = 10;
    public static final int INVALID_TYPE = 11;
    public static final int TAG_TWICE = 13;
    public static final int OUT_OF_ORDER = 14;
    public static final int WRONG_GROUP_COUNT = 16;

    public static final int NO_TAG = Integer.MIN_VALUE;

    private static final long serialVersionUID = 1;

    public final int tag;
    public final int reason;
    public final String text;

    /** {@code problem} goes on from the tag's number. */
    public Malformed(int tag, int reason, String problem) {
        super(null, null, false, false);
        this.tag = tag;
        this.reason = reason;
        text = "tag " + tag + " " + problem;
    }

    /** For a problem that has no tag. */
    Malformed(int reason, String text) {
        super(null, null, false, false);
        tag = NO_TAG;
        this.reason = reason;
        this.text = text;
    }

    /** Whether FIX has a Logout follow the Reject. */
    public boolean endsSession() {
        return reason == WRONG_COMP_ID || reason == WRONG_TIME;
    }
}
