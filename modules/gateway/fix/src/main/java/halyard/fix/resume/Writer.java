package halyard.fix.resume;

/**
 * The connection that has written a {@link Mark}.
 *
 * @param logonMicros when it logged on, by the venue's clocks, but above that of every mark that it then found
 * @param start if its receipt is false, the mark goes back to this
 * @param receiptNumber that receipt was for the gateway's messages before this MsgSeqNum, or 0 if it is beyond doubt
 */
public record Writer(long logonMicros, Start start, long receiptNumber) {
    public static final Writer UNKNOWN = new Writer(0, new Start(0, 1, false), 0);

    /** What the client had confirmed when it logged on. */
    public record Start(long position, long firstUnanswered, boolean changeUntold) {}

    /** A client that gave a receipt has read a Logon's answer, so one that lacks message 1 has begun a new series. */
    boolean isRefutedBy(long firstLacked) {
        return firstLacked > 1 && firstLacked < receiptNumber;
    }
}
