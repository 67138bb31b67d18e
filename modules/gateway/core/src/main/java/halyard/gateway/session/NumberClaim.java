package halyard.gateway.session;

import halyard.gateway.base.EndCause;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;

/**
 * Has the journal say that a session's number is no FIX name's, and never will be. Until then the session has no reports,
 * and its actions wait here.
 */
public final class NumberClaim {
    /** West needs three trips. */
    private static final long WAIT_LIMIT_NS = 350_000_000;

    private static final int MAX_WAITING = 4096;

    private record Waiting(long request, long sinceNs, Runnable send) {}

    private final GatewayCore core;
    private final Session session;
    private final int number;
    private final Runnable onGranted;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private final NumberOwner owner;
    private final String ownText;

    NumberClaim(GatewayCore core, Session session, Runnable onGranted) {
        this.core = core;
        this.session = session;
        this.onGranted = onGranted;
        number = SessionKey.number(session.key);
        owner = new NumberOwner(core, session.firmId(), number, core.context.loop()::wake);
        ownText = Integer.toString(number);
    }

    void hold(long request, Runnable send) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(request, core.awakeNs(), send));
        } else {
            session.reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /** Returns whether it is over. */
    public boolean work() {
        if (owner.claim(ownText)) {
            if (ownText.equals(owner.owner())) {
                onGranted.run();
                waiting.forEach(each -> each.send.run());
            } else {
                refuse(NumberOwner.refusalOf(number));
            }
            return true;
        }
        if (owner.awaitsNotes()) {
            refuse(FormerNotes.UNCOPIED);
            return true;
        }
        while (!waiting.isEmpty() && core.awakeNs() - waiting.element().sinceNs > WAIT_LIMIT_NS) {
            session.reject(waiting.remove().request, core.absenceCause(0), null);
        }
        return !session.isOpen() && waiting.isEmpty();
    }

    private void refuse(String reason) {
        if (session.isOpen()) {
            waiting.forEach(each -> session.client.onInvalid(each.request, reason));
        }
        if (session.isOpen()) {
            session.end(EndCause.REVOKED, reason);
        }
    }
}
