package halyard.web.orders;

import halyard.events.EventReader;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;

/** Makes one action name its order by the ID of the order's new. */
final class OrderSearch implements Lookup {
    /** By then an attempt has been sequenced, or never will be. */
    private static final long IN_FLIGHT_NS = 2_000_000_000;

    private final Session session;
    private final RecentActions recent;
    private final Action action;
    private final Runnable onOver;
    private boolean over;
    private boolean missing;
    private boolean failed;
    private boolean asking;
    private boolean shed;

    /** {@code onOver} may be called from inside the core. */
    OrderSearch(Session session, RecentActions recent, Action action, Runnable onOver) {
        this.session = session;
        this.recent = recent;
        this.action = action;
        this.onOver = onOver;
    }

    static boolean isNeededFor(Action action, RecentActions recent) {
        if (!action.hasRef()) {
            return false;
        }
        RecentActions.Sent named = recent.namedBy(action);
        return named == null || named.order() != null;
    }

    void start() {
        failed = false;
        shed = false;
        asking = true;
        session.lookUpOrder(probeFor(action.refId), this::end, this);
        asking = false;
    }

    void tryAgain() {
        if (isNeededFor(action, recent)) {
            start();
            lookForRepeat();
        } else {
            end();
        }
    }

    boolean isOver() {
        return over;
    }

    /** The primary didn't have the ID, though it may be on its way there. */
    boolean hasMissed() {
        return missing;
    }

    boolean hasFailed() {
        return failed && !over;
    }

    /** Whether the gateway had no room for the last try. Any other failure is for want of a replica's answer. */
    boolean wasShed() {
        return shed;
    }

    /** Call it just before the action is sent. */
    void followActionInFlight(long nowNs) {
        RecentActions.Sent named = missing ? recent.namedBy(action) : null;
        if (named != null && named.order() != null && nowNs - named.atNs() < IN_FLIGHT_NS) {
            action.refId.set(named.order());
        }
    }

    @Override
    public void onFound(EventReader event) {
        if (!over && event.action.hasRef()) {
            action.refId.set(event.action.refId);
        }
        end();
    }

    @Override
    public void onMissing() {
        missing = true;
        end();
    }

    @Override
    public void onFailed(RejectCause why) {
        failed = true;
        shed = asking && why == RejectCause.OVERLOAD;
    }

    /** A repeat is owed its first outcome without a primary too, whatever order it names. */
    private void lookForRepeat() {
        session.lookUp(probeFor(action.clientId), new Lookup() {
            @Override
            public void onFound(EventReader event) {
                end();
            }

            @Override
            public void onMissing() {}

            @Override
            public void onFailed(RejectCause why) {}
        });
    }

    private Action probeFor(ClientId id) {
        var probe = new Action();
        probe.kind = ActionKind.CANCEL;
        probe.account = action.account;
        probe.instrument = action.instrument;
        probe.clientId.set(id);
        probe.refId.set(id);
        return probe;
    }

    private void end() {
        over = true;
        onOver.run();
    }
}
