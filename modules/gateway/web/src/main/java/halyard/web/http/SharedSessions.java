package halyard.web.http;

import halyard.gateway.base.FairBudget;
import halyard.gateway.base.Meters;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Login;
import halyard.gateway.session.GatewayCore;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The sessions that HTTP requests are using, by firm and number. */
final class SharedSessions {
    private static final int MAX_PER_FIRM = 1024;
    private static final int FULL_RETRY_MS = 1000;

    final int shardCount;
    final Meters meters;
    final FairBudget listBudget;

    private final Int2ObjectHashMap<SharedSession> byKey = new Int2ObjectHashMap<>();
    private final Int2IntCounterMap countByFirm = new Int2IntCounterMap(0);

    SharedSessions(int shardCount, SharedLimits limits, Meters meters) {
        this.meters = meters;
        listBudget = limits.ordersInLists;
        this.shardCount = shardCount;
    }

    /** Opens the session if need be. If there is no room for it, the exchange is rejected. */
    @Nullable
    SharedSession find(GatewayCore core, Login login, int number, Exchange exchange) {
        int firm = login.firm().id();
        int key = SessionKey.of(firm, number);
        SharedSession session = byKey.get(key);
        if (session != null) {
            return session;
        }
        if (core.isFullFor(login) || countByFirm.get(firm) >= MAX_PER_FIRM) {
            exchange.reject(RejectCause.OVERLOAD, FULL_RETRY_MS, null);
            return null;
        }
        session = new SharedSession(this, core, login.forAnyKey(), key);
        byKey.put(key, session);
        countByFirm.incrementAndGet(firm);
        return session;
    }

    void forget(int key) {
        byKey.remove(key);
        countByFirm.decrementAndGet(SessionKey.firm(key));
    }
}
