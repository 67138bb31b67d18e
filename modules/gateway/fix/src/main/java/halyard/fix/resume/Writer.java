package halyard.fix.resume;

/**
 * The connection that has written a {@link Mark}.
 *
 * @param turn its logon's {@link Turn}
 * @param start if its receipt is false, the mark goes back to this
 * @param receiptNumber that receipt was for the gateway's messages before this MsgSeqNum, or 0 if it is beyond doubt
 */
public record Writer(long turn, Start start, long receiptNumber) {
    public static final Writer UNKNOWN = new Writer(Turn.NONE, new Start(0, 1, false), 0);

    /** What the client had confirmed when it logged on. */
    public record Start(long position, long firstUnanswered, boolean changeUntold) {}

    /** A client that gave a receipt has read a Logon's answer, so one that lacks message 1 has begun a new series. */
    boolean isRefutedBy(long firstLacked) {
        return firstLacked > 1 && firstLacked < receiptNumber;
    }
}
