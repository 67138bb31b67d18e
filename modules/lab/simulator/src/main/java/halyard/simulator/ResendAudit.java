package halyard.simulator;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that the library sends no action behind a later submission about the same order. To the venue, and so to
 * {@link SendOrderAudit}, a resend is just the newest attempt.
 */
final class ResendAudit {
    private record Order(int account, int instrument, String name) {}

    private record Submitted(long number, ScopedId id) {}

    private final Map<Long, Submitted> byTag = new HashMap<>();
    private final Map<Order, Submitted> latestSent = new HashMap<>();
    private long count;

    void onSubmit(long tag, Action action) {
        byTag.put(tag, new Submitted(++count, ScopedId.of(action)));
    }

    void onAttempt(long tag, Action action) {
        Submitted sent = byTag.get(tag);
        if (sent == null || action.kind == ActionKind.CANCEL) {
            return;
        }
        String name = action.isQuote() ? "" : (action.hasRef() ? action.refId : action.clientId).toString();
        Submitted latest = latestSent.merge(
                new Order(action.account, action.instrument, name),
                sent,
                (known, next) -> known.number > next.number ? known : next);
        if (!latest.id.equals(sent.id)) {
            throw new SimulationFailure(action + " was sent again behind " + latest + ", which it could undo");
        }
    }
}
