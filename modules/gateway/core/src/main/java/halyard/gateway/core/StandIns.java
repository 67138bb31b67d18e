package halyard.gateway.core;

import halyard.orders.Action;
import halyard.orders.ClientId;

/** The acks that a client of release 0.2.0 gets in place of reports that it doesn't know. */
public final class StandIns {
    public static final String KEPT_IDS =
            "an ID that begins with venue:, naming an order whose ID begins with bust:, is kept for busts";

    private static final String STEM = "venue:";

    private StandIns() {}

    /** To such a client, an ack with no ID is a cancel. With this one, it is the amendment of another client of the session. */
    public static ClientId idOf(long reportNumber) {
        return ClientId.of(STEM + reportNumber);
    }

    public static boolean wouldPassForABust(Action action) {
        return action.hasRef() && action.clientId.startsWith(STEM) && action.refId.startsWith("bust:");
    }
}
