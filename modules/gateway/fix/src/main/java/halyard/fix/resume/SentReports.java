package halyard.fix.resume;

/** Which report each of a connection's latest messages was, in case the client rejects one. */
final class SentReports {
    static final long NO_REPORT = 0;

    private static final int MAX_MESSAGES = 1 << 15;

    private long[] byNumber = new long[16];
    private long firstNumber;
    private long endNumber;

    /** The messages from one MsgSeqNum up to another were of this report, and any since the last call were of none. */
    void add(long from, long to, long report) {
        firstNumber = Math.max(firstNumber, to - MAX_MESSAGES);
        while (to - firstNumber > byNumber.length) {
            var larger = new long[2 * byNumber.length];
            for (long number = firstNumber; number < endNumber; number++) {
                larger[indexOf(number, larger)] = byNumber[indexOf(number, byNumber)];
            }
            byNumber = larger;
        }
        for (long number = Math.max(firstNumber, endNumber); number < to; number++) {
            byNumber[indexOf(number, byNumber)] = number < from ? NO_REPORT : report;
        }
        endNumber = to;
    }

    void forgetBefore(long number) {
        firstNumber = Math.max(firstNumber, number);
    }

    boolean hasAnyFrom(long number) {
        return endNumber > number;
    }

    boolean hasForgotten(long number) {
        return number < firstNumber;
    }

    long reportOf(long number) {
        return number < endNumber ? byNumber[indexOf(number, byNumber)] : NO_REPORT;
    }

    private static int indexOf(long number, long[] ring) {
        return (int) (number & (ring.length - 1));
    }
}
