package halyard.history;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import java.util.TreeMap;

/** What the confirmed entries of one ID say. Mutable and reused. */
final class Findings {
    private static final long NONE = -1;

    private record EndedSide(long place, OrderEnding ending) {}

    /** With the sequence number that the bust took. */
    private record Undone(long sequence, MarketControl.Bust trade) {}

    private final OrderEnding firstAck = new OrderEnding();
    private final OrderEnding laterEnding = new OrderEnding();
    private long actionPlace = NONE;
    private boolean reserved;
    private long endingPlace = NONE;

    /** By place, since one may be met twice. */
    private final TreeMap<Long, Undone> busts = new TreeMap<>();

    /** If the ID is a quote's: its sides that have traded and ended, by their order IDs. */
    private final TreeMap<Long, EndedSide> sides = new TreeMap<>();

    void clear() {
        actionPlace = NONE;
        reserved = false;
        endingPlace = NONE;
        busts.clear();
        sides.clear();
    }

    /** An order's ending shows that it was sequenced, however far back its action lies. */
    IdState state() {
        return actionPlace != NONE || endingPlace != NONE || !sides.isEmpty()
                ? IdState.SEQUENCED
                : reserved ? IdState.RESERVED : IdState.ABSENT;
    }

    long actionPlace() {
        return actionPlace;
    }

    /** Whether an entry of this kind could still tell something new. */
    boolean lacks(int kind) {
        return switch (kind) {
            case Place.ACTION -> actionPlace == NONE;
            case Place.RESERVATION -> !reserved;
            case Place.ENDING -> endingPlace == NONE;
            default -> true;
        };
    }

    /** Takes note of the event at a place, if it really is about this key. */
    void examine(IdKey key, long place, EventReader event) {
        Action action = event.action;
        Result result = event.result;
        if (event.kind == EventKind.FILL) {
            Fill fill = event.fill;
            if (key.is(fill.makerAccount, key.instrument, fill.makerId)) { // See IdHasher for the instrument.

                laterEnding.set(OrderStatus.FILLED, fill.makerOrderId, fill.makerFilledQuantity, fill.makerTrail.value);
                laterEnding.value.add(fill.price, fill.quantity);
                laterEnding.latestId.set(fill.makerTrail.latestId);
                laterEnding.describe(fill.makerPrice(), 0);
                keepEnding(place, fill.makerDetails.terms.quote);
            }
        } else if (event.kind == EventKind.CUT) {
            examineCut(key, place, event.cut);
        } else if (event.kind == EventKind.BUST) {
            examineBust(key, place, event.bust(), result.sequence);
        } else if (Place.kind(place) == Place.ACTION) {
            if (key.is(action.account, action.instrument, action.clientId)) {
                actionPlace = place;
                if (action.kind == ActionKind.NEW && !action.isQuote()) {
                    firstAck.set(statusOnceClosed(result.outcome), result.orderId, result.filledQuantity, result.value);
                    firstAck.mayBeUnindexed = event.predatesLevel7 && result.openQuantity > 0;
                    describeByStep(event, firstAck);
                } else {
                    firstAck.set(action.isQuote() ? OrderStatus.QUOTE : OrderStatus.UNKNOWN);
                }
            }
        } else if (key.is(action.account, action.instrument, action.hasRef() ? action.refId : action.clientId)) {
            if (Place.kind(place) == Place.RESERVATION) {
                reserved = true;
            } else {

                laterEnding.set(statusOnceClosed(result.outcome), result.orderId, result.filledQuantity, result.value);
                laterEnding.latestId.set(
                        result.outcome == Outcome.CANCELLED || action.isByVenue()
                                ? result.trail.latestId
                                : action.clientId);
                describeByStep(event, laterEnding);
                laterEnding.hasExpired = event.cancelCause == CancelCause.EXPIRY;
                keepEnding(place, action.isQuote() || result.details.terms.quote);
            }
        }
    }

    void add(Findings other) {
        reserved |= other.reserved;
        if (!other.busts.isEmpty()) {
            busts.putAll(other.busts);
        }
        if (!other.sides.isEmpty()) {
            sides.putAll(other.sides);
        }
        if (other.actionPlace != NONE) {
            actionPlace = other.actionPlace;
            firstAck.set(other.firstAck);
        }
        if (other.endingPlace != NONE) {
            endingPlace = other.endingPlace;
            laterEnding.set(other.laterEnding);
        }
    }

    /** For an order that is known not to be open. A quote's ID names two, and so neither unless {@code orderId} is one's. */
    void describeEnding(long orderId, long lastBust, OrderEnding out) {
        if (actionPlace == NONE) {
            out.set(reserved ? OrderStatus.RESERVED : OrderStatus.UNKNOWN);
        } else if (firstAck.status == OrderStatus.QUOTE && orderId != 0) {
            describeSide(orderId, lastBust, out);
        } else if (endingPlace != NONE && firstAck.orderId != 0) {
            out.set(laterEnding);
            undoBusts(endingPlace, lastBust, true, out);
        } else {
            out.set(firstAck);
            undoBusts(actionPlace, lastBust, false, out);
        }
    }

    /** An old cancel's event doesn't say what it took. */
    private static void describeByStep(EventReader event, OrderEnding out) {
        Result result = event.result;
        boolean wasDecremented = result.cutCount > 0 && result.details.terms.selfTrade == SelfTradeMode.DECREMENT;
        if (result.outcome == Outcome.TRADED) {
            out.describe(event.price(), 0);
        } else if (result.cancelledQuantity > 0) {
            out.describe(result.orderPrice, result.cancelledQuantity);
        } else if (event.action.hasPrice() && result.outcome != Outcome.CANCELLED) {
            long lost = wasDecremented ? decrementsBeforeLastFill(event) : 0;
            if (lost != OpenOrder.UNDESCRIBED) {
                out.describe(event.price(), event.quantity() - result.filledQuantity - lost);
            }
        }
    }

    /** For a step from before level 7. Later ones count as part of the cancelled rest. It reads on in the step, but not past its block. */
    private static long decrementsBeforeLastFill(EventReader event) {
        long lost = 0;
        for (int fills = 0; fills < event.result.fillCount; ) {
            if (!event.next()) {
                return OpenOrder.UNDESCRIBED;
            }
            if (event.kind == EventKind.FILL) {
                fills++;
            } else {
                lost += event.cut.quantity;
            }
        }
        return lost;
    }

    private void describeSide(long orderId, long lastBust, OrderEnding out) {
        EndedSide side = sides.get(orderId);
        if (side == null) {
            out.set(OrderStatus.CANCELLED);
            out.orderId = orderId;
        } else {
            out.set(side.ending);
            undoBusts(side.place, lastBust, true, out);
        }
    }

    /** The event at the place knows of the busts before it. An order's first ack has only the fills of its own step. */
    private void undoBusts(long place, long lastBust, boolean hasEveryFill, OrderEnding out) {
        if (busts.isEmpty() || out.orderId == 0) {
            return;
        }
        for (Undone undone : busts.tailMap(place).values()) {
            MarketControl.Bust bust = undone.trade;
            boolean isParty =
                    bust.buyer().orderId() == out.orderId || bust.seller().orderId() == out.orderId;
            if (isParty && undone.sequence <= lastBust && (hasEveryFill || bust.sequence() == out.orderId)) {
                out.filledQuantity -= bust.quantity();
                out.value.subtract(bust.price(), bust.quantity());
            }
        }
    }

    /** For what has just been put in {@link #laterEnding}. */
    private void keepEnding(long place, boolean isOfQuote) {
        if (isOfQuote) {
            var side = new EndedSide(place, new OrderEnding());
            side.ending.set(laterEnding);
            sides.put(laterEnding.orderId, side);
        } else {
            endingPlace = place;
        }
    }

    private void examineCut(IdKey key, long place, Cut cut) {
        OpenOrder order = cut.order;
        if (key.is(order.account, order.instrument, order.clientId)) {

            laterEnding.set(OrderStatus.CANCELLED, order.orderId, order.filledQuantity, order.trail.value);
            laterEnding.latestId.set(order.trail.latestId);
            laterEnding.describe(order.price, cut.quantity);
            keepEnding(place, order.details.terms.quote);
        }
    }

    private void examineBust(IdKey key, long place, MarketControl.Bust bust, long sequence) {
        if (key.is(bust.buyer().account(), bust.instrument(), bust.buyer().id())
                || key.is(
                        bust.seller().account(),
                        bust.instrument(),
                        bust.seller().id())) {
            busts.put(place, new Undone(sequence, bust));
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
