package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;

/**
 * Has the journal say that a session's number is no FIX name's, and never will be. Until then the session has no reports,
 * and its actions wait here.
 */
final class NumberClaim implements Lookup {
    /** West needs three trips. With the {@link Router}'s own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long WAIT_LIMIT_NS = 350_000_000;

    private static final long RETRY_NS = 20_000_000;
    private static final int MAX_WAITING = 4096;

    private enum State {
        TO_LOOK_UP,
        TO_KEEP,
        ASKED,
        GRANTED,
        REFUSED
    }

    private record Waiting(long request, long sinceNs, Runnable send) {}

    private final GatewayCore core;
    private final Session session;
    private final int number;
    private final Runnable onGranted;
    private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    private State state = State.TO_LOOK_UP;
    private long askNs;

    NumberClaim(GatewayCore core, Session session, Runnable onGranted) {
        this.core = core;
        this.session = session;
        this.onGranted = onGranted;
        number = SessionKey.number(session.key);
    }

    void hold(long request, Runnable send) {
        if (waiting.size() < MAX_WAITING) {
            waiting.add(new Waiting(request, core.awakeNs(), send));
        } else {
            session.reject(request, RejectCause.OVERLOAD, null);
        }
    }

    /** Returns whether it is over. */
    boolean work() {
        if (state == State.GRANTED) {
            onGranted.run();
            waiting.forEach(each -> each.send.run());
            return true;
        }
        if (state == State.REFUSED) {
            refuse(Notes.refusalOf(number));
            return true;
        }
        while (!waiting.isEmpty() && core.awakeNs() - waiting.element().sinceNs > WAIT_LIMIT_NS) {
            session.reject(waiting.remove().request, core.absenceCause(0), null);
        }
        if (state != State.ASKED && core.awakeNs() >= askNs) {
            ask();
        }
        return !session.isOpen() && waiting.isEmpty();
    }

    @Override
    public void onFound(EventReader event) {
        boolean ours = Notes.textOfClaim(Integer.toString(number)).equals(event.action.refId.toString());
        state = ours ? State.GRANTED : State.REFUSED;
    }

    @Override
    public void onMissing() {
        state = State.TO_KEEP;
    }

    @Override
    public void onFailed(RejectCause cause) {
        state = State.TO_LOOK_UP;
        askNs = core.awakeNs() + RETRY_NS;
    }

    /** A number that was used before is found at any replica, so only its first use needs a primary. */
    private void ask() {
        Action note = Notes.claim(core, core.context.venue(), session.login.firm(), number, Integer.toString(number));
        if (note == null) {
            return;
        }
        boolean keeps = state == State.TO_KEEP;
        state = State.ASKED;
        if (keeps) {
            session.keep(note, this);
        } else {
            session.lookUp(note, this);
        }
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
