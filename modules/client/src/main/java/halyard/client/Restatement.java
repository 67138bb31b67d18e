package halyard.client;

import halyard.orders.CancelCause;
import halyard.orders.Outcome;
import halyard.orders.Sharding;
import halyard.orders.StepKind;

/**
 * A change that the venue made to an order: a stop's trigger, or what self-trade prevention or another session's quote took from a resting order that stays open.
 *
 * @param clientId the order's name: the ID of its new
 * @param outcome of a trigger, as for a new order. Its fills follow, and both quantities count them.
 */
public record Restatement(
        int account,
        String symbol,
        String clientId,
        long orderId,
        Cause cause,
        Outcome outcome,
        long openQuantity,
        long filledQuantity,
        int epoch,
        long sequence,
        long timeMicros,
        int shard,
        long position) {
    /** Why the order changed. */
    public enum Cause {
        TRIGGER,
        SELF_TRADE,
        REQUOTE
    }

    static Restatement of(Ack ack, Listing listing) {
        Cause ofCut = ack.cancelCause == CancelCause.REQUOTE ? Cause.REQUOTE : Cause.SELF_TRADE;
        return new Restatement(
                ack.account,
                listing.symbolOf(ack.instrument),
                ack.refId.toString(),
                ack.orderId,
                ack.step == StepKind.TRIGGER ? Cause.TRIGGER : ofCut,
                ack.outcome,
                ack.openQuantity,
                ack.filledQuantity,
                ack.epoch,
                ack.sequence,
                ack.timeMicros,
                Sharding.shardOf(ack.instrument, listing.shardCount()),
                ack.position);
    }
}
