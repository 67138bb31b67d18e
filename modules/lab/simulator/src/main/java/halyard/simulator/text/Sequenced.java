package halyard.simulator.text;

import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.Outcome;
import halyard.orders.SessionKey;
import halyard.orders.StepKind;

/** An action as the history has it. Its {@code refId} is the first ID of its order, and the quantities are as it left them. */
record Sequenced(
        Action action,
        StepKind step,
        int shard,
        long position,
        int epoch,
        long sequence,
        Outcome outcome,
        CancelCause cancelCause,
        long orderId,
        long openQuantity,
        long filledQuantity,
        int fillCount) {

    String id() {
        return action.clientId.toString();
    }

    /** Of the order that it made or was aimed at, whether or not there is one. */
    String firstId() {
        return action.hasRef() ? action.refId.toString() : id();
    }

    int session() {
        return SessionKey.number(action.session);
    }

    boolean isTrigger() {
        return step == StepKind.TRIGGER;
    }

    /** See {@link TrueHistory#keyOf}. */
    String orderKey() {
        return TrueHistory.keyOf(firstId(), orderId);
    }

    boolean isRefusedAmendment() {
        return action.hasRef() && (outcome.isRefusal() || outcome == Outcome.RESERVED);
    }

    @Override
    public String toString() {
        return action + ", " + outcome + " at position " + position;
    }
}
