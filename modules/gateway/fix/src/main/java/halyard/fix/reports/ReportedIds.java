package halyard.fix.reports;

import halyard.fix.session.SessionContext;
import halyard.fix.session.SharedCaches;
import halyard.gateway.core.orders.Name;
import halyard.orders.ClientId;
import java.util.HashSet;
import java.util.Set;

/**
 * The ClOrdIDs of the orders that a connection has been told of while it may still resend requests from before its
 * Logon. One of those may be an invalid first try at such an order, and must not be called Rejected behind its reports.
 */
public final class ReportedIds {
    private static final int MAX_IDS = 4096;

    private final SharedCaches sharedCaches;
    private Set<Name> ids = new HashSet<>();
    private boolean needed;

    public ReportedIds(SessionContext context) {
        sharedCaches = context.server().sharedCaches;
        needed = context.logon().number() > 1;
    }

    public void add(ClientId id) {
        if (needed && ids.size() < MAX_IDS) {
            ids.add(sharedCaches.name(0, 0, id.copy()));
        }
    }

    public boolean mayHave(ClientId id) {
        return ids.size() == MAX_IDS || ids.contains(sharedCaches.name(0, 0, id));
    }

    public void onResendsOver() {
        needed = false;
        ids = Set.of();
    }
}
