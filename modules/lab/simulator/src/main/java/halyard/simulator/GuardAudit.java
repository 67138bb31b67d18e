package halyard.simulator;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.GuardDecision;
import halyard.orders.Setting;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Works out from a shard's history which orders each disconnect must spare. It keeps every order, where an engine keeps three positions. */
final class GuardAudit {
    record OrderRef(int instrument, long orderId) {}

    private record Untied(long position, boolean isOfHolder) {}

    private static final class Session {
        final Map<OrderRef, Boolean> isTied = new HashMap<>();
        final Set<Untied> untiedEntries = new HashSet<>();
        boolean takesTied;
        boolean takesUntied;
    }

    private final IntPredicate alwaysHasOption;
    private final Map<Integer, Session> sessions = new HashMap<>();
    private final Set<Integer> guarded = new HashSet<>();
    private final Map<OrderRef, Integer> owners = new HashMap<>();

    /** Of the entry whose steps are being read. */
    private boolean entryTies;

    /** {@code alwaysHasOption} picks the sessions whose clients all have cancel-on-disconnect. */
    GuardAudit(IntPredicate alwaysHasOption) {
        this.alwaysHasOption = alwaysHasOption;
    }

    boolean isEmpty() {
        return guarded.isEmpty();
    }

    boolean has(int session) {
        return guarded.contains(session);
    }

    void onEvent(EventReader event, BooleanSupplier isOrderInADisconnect) {
        if (event.kind == EventKind.ACTION) {
            onStep(event, isOrderInADisconnect);
        } else if (event.kind == EventKind.CONTROL && event.control instanceof GuardDecision request) {
            Session session = sessionOf(request.session());
            guarded.add(request.session());
            session.takesTied |= request.isCurrent();
            session.takesUntied |= session.untiedEntries.stream()
                    .allMatch(entry -> entry.position <= request.asked() || (entry.isOfHolder && request.isOfHolder()));
        } else if (event.kind == EventKind.CONTROL && event.control instanceof Setting.Guard guard) {
            if (guard.isDefault()) {
                end(guard.session());
            } else {
                guarded.add(guard.session());
                sessionOf(guard.session()).takesTied = true;
            }
        }
    }

    /** Ends their guards, and returns the orders that they spare. */
    Set<OrderRef> runOut(List<Integer> keys) {
        var spared = new HashSet<OrderRef>();
        for (int key : keys) {
            Session session = sessionOf(key);
            session.isTied.forEach((order, isTied) -> {
                if (!(isTied ? session.takesTied : session.takesUntied)) {
                    spared.add(order);
                }
            });
            end(key);
        }
        return spared;
    }

    private void onStep(EventReader event, BooleanSupplier isOrderInADisconnect) {
        Action action = event.action;
        if (event.beginsAnswer()) {
            entryTies = action.ties;
            onEntry(action, event.position);
        }
        if (action.isByVenue() || event.result.orderId == 0) {
            return;
        }
        var order = new OrderRef(action.instrument, event.result.orderId);
        boolean isOwn = owners.computeIfAbsent(order, first -> action.session) == action.session;
        if (!isOwn || event.result.outcome.isRefusal()) {
            return;
        }
        if (action.kind == ActionKind.NEW) {
            sessionOf(action.session).isTied.put(order, entryTies);
        } else if (action.hasRef() && entryTies && !isOrderInADisconnect.getAsBoolean()) {
            sessionOf(action.session).isTied.put(order, true);
        }
    }

    private void onEntry(Action action, long position) {
        boolean mustTie =
                !action.isByVenue() && action.kind != ActionKind.CANCEL && alwaysHasOption.test(action.session);
        if (mustTie && (!action.ties || action.releases)) {
            throw new SimulationFailure(action + " is untied or has released, though its client has the option");
        }
        if (action.releases && guarded.contains(action.session)) {
            throw new SimulationFailure(action + " has released, and its session is still guarded");
        }
        if (action.entersAnOrder() && !action.ties) {
            Session session = sessionOf(action.session);
            session.untiedEntries.add(new Untied(position, !action.isShared));
            session.takesUntied = false;
        }
    }

    private void end(int key) {
        guarded.remove(key);
        sessionOf(key).takesTied = false;
        sessionOf(key).takesUntied = false;
    }

    private Session sessionOf(int key) {
        return sessions.computeIfAbsent(key, absent -> new Session());
    }
}
