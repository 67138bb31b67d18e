package halyard.load;

/** Deals accounts to a group's sessions, so that the session of rank r gets a share of 1 / r ^ skew. */
final class SessionShares {
    private static final int MOST_PART_BITS = 16;
    /** Few sessions get few parts, so that the table stays in the cache. */
    private static final int PART_BITS_A_SESSION = 8;

    private final char[] sessionByPart;
    private final int partBits;

    SessionShares(int sessions, double skew) {
        partBits =
                Math.min(MOST_PART_BITS, PART_BITS_A_SESSION + Integer.SIZE - Integer.numberOfLeadingZeros(sessions));
        sessionByPart = new char[1 << partBits];
        double total = 0;
        for (int rank = 1; rank <= sessions; rank++) {
            total += Math.pow(rank, -skew);
        }
        double dealt = 0;
        for (int session = 0, part = 0; session < sessions; session++) {
            dealt += Math.pow(session + 1, -skew);
            for (long end = Math.round(dealt / total * sessionByPart.length); part < end; part++) {
                sessionByPart[part] = (char) session;
            }
        }
    }

    int sessionOf(int account) {
        return sessionByPart[(int) ((account * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - partBits))];
    }
}
