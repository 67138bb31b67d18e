package halyard.load;

import halyard.client.Backoff;

/** All that a sender remembers of a row, packed into the tag that its client gives back. */
final class RowTag {
    private static final long CANCEL = 1;
    private static final long IN_DOUBT = 2;
    private static final int FAILURES_SHIFT = 2;
    private static final int FAILURES_MASK = 7;
    private static final int TIME_SHIFT = 5;

    private RowTag() {}

    static long of(long scheduledNs, boolean isCancel) {
        return scheduledNs << TIME_SHIFT | (isCancel ? CANCEL : 0);
    }

    static long scheduledNs(long tag) {
        return tag >> TIME_SHIFT;
    }

    static boolean isCancel(long tag) {
        return (tag & CANCEL) != 0;
    }

    static boolean isInDoubt(long tag) {
        return (tag & IN_DOUBT) != 0;
    }

    /** How many of the row's submissions have failed, as far as that makes its pause longer. */
    static int failures(long tag) {
        return (int) (tag >> FAILURES_SHIFT) & FAILURES_MASK;
    }

    static long afterFailure(long tag, boolean unknown) {
        return (failures(tag) < Backoff.STEPS ? tag + (1 << FAILURES_SHIFT) : tag) | (unknown ? IN_DOUBT : 0);
    }
}
