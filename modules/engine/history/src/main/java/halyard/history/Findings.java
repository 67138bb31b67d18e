package halyard.history;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Fill;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Result;

/** What the confirmed entries of one ID say. Mutable and reused. */
final class Findings {
    private static final long NONE = -1;

    private final OrderEnding firstAck = new OrderEnding();
    private final OrderEnding laterEnding = new OrderEnding();
    private long actionPlace = NONE;
    private boolean reserved;
    private boolean endedLater;

    void clear() {
        actionPlace = NONE;
        reserved = false;
        endedLater = false;
    }

    /** An order's ending shows that it was sequenced, however far back its action lies. */
    IdState state() {
        return actionPlace != NONE || endedLater ? IdState.SEQUENCED : reserved ? IdState.RESERVED : IdState.ABSENT;
    }

    long actionPlace() {
        return actionPlace;
    }

    /** Whether an entry of this kind could still tell something new. */
    boolean lacks(int kind) {
        return switch (kind) {
            case Place.ACTION -> actionPlace == NONE;
            case Place.RESERVATION -> !reserved;
            default -> !endedLater;
        };
    }

    /** Takes note of the event at a place, if it really is about this key. */
    void examine(IdKey key, long place, EventReader event) {
        Action action = event.action;
        Result result = event.result;
        if (event.kind == EventKind.FILL) {
            Fill fill = event.fill;
            if (key.is(fill.makerAccount, key.instrument, fill.makerId)) { // See IdHasher for the instrument.
                endedLater = true;
                laterEnding.set(OrderStatus.FILLED, fill.makerOrderId, fill.makerFilledQuantity, fill.makerTrail.value);
                laterEnding.value.add(fill.price, fill.quantity);
                laterEnding.latestId.set(fill.makerTrail.latestId);
            }
        } else if (Place.kind(place) == Place.ACTION) {
            if (key.is(action.account, action.instrument, action.clientId)) {
                actionPlace = place;
                if (action.kind == ActionKind.NEW) {
                    firstAck.set(statusOnceClosed(result.outcome), result.orderId, result.filledQuantity, result.value);
                } else {
                    firstAck.set(OrderStatus.UNKNOWN);
                }
            }
        } else if (key.is(action.account, action.instrument, action.refId)) {
            if (Place.kind(place) == Place.RESERVATION) {
                reserved = true;
            } else {
                endedLater = true;
                laterEnding.set(statusOnceClosed(result.outcome), result.orderId, result.filledQuantity, result.value);
                laterEnding.latestId.set(result.outcome == Outcome.CANCELLED ? result.trail.latestId : action.clientId);
            }
        }
    }

    void add(Findings other) {
        reserved |= other.reserved;
        if (other.actionPlace != NONE) {
            actionPlace = other.actionPlace;
            firstAck.set(other.firstAck);
        }
        if (other.endedLater) {
            endedLater = true;
            laterEnding.set(other.laterEnding);
        }
    }

    /** For an order that is known not to be open. */
    void describeEnding(OrderEnding out) {
        if (actionPlace == NONE) {
            out.set(reserved ? OrderStatus.RESERVED : OrderStatus.UNKNOWN);
        } else {
            out.set(endedLater ? laterEnding : firstAck);
        }
    }

    /** An order that rested and has no ending entry never filled, so it was cancelled. */
    private static OrderStatus statusOnceClosed(Outcome outcome) {
        if (outcome == Outcome.TRADED) {
            return OrderStatus.FILLED;
        }
        return outcome.isRefusal() ? OrderStatus.REFUSED : OrderStatus.CANCELLED;
    }
}
