package halyard.simulator;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that a sharer's library sends no action behind a later submission about the same order, unless that was rejected. To
 * {@link SendOrderAudit} a resend is just the newest attempt, and {@link CallAudit} gives a sharer's no place.
 */
final class ResendAudit {
    private record Order(int account, int instrument, String name) {}

    private record Submitted(long number, ScopedId id, Order order) {}

    private final Map<Long, Submitted> byTag = new HashMap<>();
    private final Map<Order, List<Submitted>> unrejected = new HashMap<>();
    private long count;

    void onSubmit(long tag, Action action) {
        if (action.kind != ActionKind.CANCEL) {
            String name = action.isQuote() ? "" : (action.hasRef() ? action.refId : action.clientId).toString();
            var order = new Order(action.account, action.instrument, name);
            byTag.put(tag, new Submitted(++count, ScopedId.of(action), order));
        }
    }

    void onAttempt(long tag, Action action) {
        Submitted sent = byTag.get(tag);
        if (sent == null) {
            return;
        }
        for (Submitted other : attemptsOn(sent.order)) {
            if (other.number > sent.number && !other.id.equals(sent.id)) {
                throw new SimulationFailure(action + " was sent again behind " + other.id + ", which it could undo");
            }
        }
        attemptsOn(sent.order).add(sent);
    }

    void onReject(long tag) {
        Submitted sent = byTag.get(tag);
        if (sent != null) {
            attemptsOn(sent.order).remove(sent);
        }
    }

    /** None of this call's attempts was sequenced, so there is nothing of it to undo. */
    void onRepeat(long tag) {
        Submitted sent = byTag.get(tag);
        if (sent != null) {
            attemptsOn(sent.order).removeIf(sent::equals);
        }
    }

    private List<Submitted> attemptsOn(Order order) {
        return unrejected.computeIfAbsent(order, absent -> new ArrayList<>());
    }
}
