package halyard.load;

/** Deals accounts to a group's sessions, so that the session of rank r gets a share of 1 / r ^ skew. */
final class SessionShares {
    private static final int PARTS = 1 << 16;

    private final char[] sessionByPart = new char[PARTS];

    SessionShares(int sessions, double skew) {
        double total = 0;
        for (int rank = 1; rank <= sessions; rank++) {
            total += Math.pow(rank, -skew);
        }
        double dealt = 0;
        for (int session = 0, part = 0; session < sessions; session++) {
            dealt += Math.pow(session + 1, -skew);
            for (long end = Math.round(dealt / total * PARTS); part < end; part++) {
                sessionByPart[part] = (char) session;
            }
        }
    }

    int sessionOf(int account) {
        return sessionByPart[(int) ((account * 0x9E3779B97F4A7C15L) >>> 48)];
    }
}
