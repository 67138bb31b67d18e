package halyard.gateway.session;

import halyard.orders.Action;

/** Releases before 0.3.0 kept FIX's marks and names in cancels of nothing. A gateway reads none, and lets no client touch one. */
public final class FormerNotes {
    public static final String UNCOPIED = "the operator must first run 'halyard upgrade --finish'";
    public static final int ACCOUNT = Integer.MAX_VALUE;

    static final String KEPT_IDS = "on account " + ACCOUNT + ", IDs that begin with ~ are the venue's";

    private static final String STEM = "~fix.";

    private FormerNotes() {}

    /** Whether a client's action could forge or read a note, or be cancelled by one. */
    static boolean areTouchedBy(Action action) {
        return action.account == ACCOUNT
                && (action.clientId.toString().startsWith("~")
                        || (action.hasRef() && action.refId.toString().startsWith(STEM)));
    }
}
