package halyard.fix;

import halyard.gateway.core.Name;
import halyard.orders.ClientId;
import java.util.HashSet;
import java.util.Set;

/**
 * The ClOrdIDs of the orders that a connection has been told of while it may still resend requests from before its
 * Logon. One of those may be an invalid first try at such an order, and must not be called Rejected behind its reports.
 */
final class ReportedIds {
    private static final int MAX_IDS = 4096;

    private final Memory memory;
    private Set<Name> ids = new HashSet<>();
    private boolean needed;

    ReportedIds(Seat seat) {
        memory = seat.server().memory;
        needed = seat.logon().number() > 1;
    }

    void add(ClientId id) {
        if (needed && ids.size() < MAX_IDS) {
            ids.add(memory.name(0, 0, id.copy()));
        }
    }

    boolean mayHave(ClientId id) {
        return ids.size() == MAX_IDS || ids.contains(memory.name(0, 0, id));
    }

    void onResendsOver() {
        needed = false;
        ids = Set.of();
    }
}
