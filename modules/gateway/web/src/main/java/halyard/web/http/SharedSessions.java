package halyard.web.http;

import halyard.gateway.base.FairBudget;
import halyard.gateway.base.Meters;
import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.Login;
import halyard.gateway.session.GatewayCore;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import java.util.function.Consumer;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** The sessions that HTTP requests are using, by firm and number. */
final class SharedSessions {
    /** Where an action's reports go unless it names a session. */
    static final int DEFAULT_NUMBER = SessionKey.MAX_NUMBER;

    private static final int MAX_PER_FIRM = 1024;
    private static final int FULL_RETRY_MS = 1000;

    private final GatewayCore core;
    private final Meters meters;
    private final FairBudget listBudget;

    private final Int2ObjectHashMap<SharedSession> byKey = new Int2ObjectHashMap<>();
    private final Int2IntCounterMap countByFirm = new Int2IntCounterMap(0);

    SharedSessions(GatewayCore core, SharedLimits limits, Meters meters) {
        this.meters = meters;
        listBudget = limits.ordersInLists;
        this.core = core;
    }

    /** Session 0, for which there is always room. */
    void useUnnamed(Login login, Exchange exchange, Consumer<SharedSession> request) {
        use(login, 0, exchange, false, request);
    }

    /**
     * Opens the session if need be. If there is no room for it, the exchange is turned away. One that has lost a key sends nothing
     * more, so another takes its place while it waits for its last answers.
     */
    void use(Login login, int number, Exchange exchange, boolean isResubmission, Consumer<SharedSession> request) {
        int firm = login.firm().id();
        int key = SessionKey.of(firm, number);
        SharedSession session = byKey.get(key);
        if (session == null && isCounted(key)) {
            if (core.isFullFor(login) || countByFirm.get(firm) >= MAX_PER_FIRM) {
                exchange.turnAway(isResubmission, RejectCause.OVERLOAD, FULL_RETRY_MS);
                return;
            }
            countByFirm.incrementAndGet(firm);
        }
        if (session == null || session.access().hasEnded()) {
            session = new SharedSession(listBudget, meters, gone -> forget(key, gone), core, login.forAnyKey(), key);
            byKey.put(key, session);
        }
        if (login.role().trades()) {
            session.access().shareWith(login);
        }
        request.accept(session);
    }

    /** There is always room for requests that name no session, since mass cancels and blocks are among them. */
    private static boolean isCounted(int key) {
        return SessionKey.number(key) != 0 && SessionKey.number(key) != DEFAULT_NUMBER;
    }

    private void forget(int key, SharedSession gone) {
        if (byKey.remove(key, gone) && isCounted(key)) {
            countByFirm.decrementAndGet(SessionKey.firm(key));
        }
    }
}
