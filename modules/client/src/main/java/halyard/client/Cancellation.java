package halyard.client;

import halyard.orders.CancelCause;
import halyard.orders.Sharding;

/**
 * An order that the venue cancelled, and not a request that named it.
 *
 * @param clientId the order's name: the ID of its new
 * @param filledQuantity over the order's whole life
 */
public record Cancellation(
        int account,
        String symbol,
        String clientId,
        long orderId,
        long filledQuantity,
        CancelCause cause,
        int epoch,
        long sequence,
        long timeMicros,
        int shard,
        long position) {
    static Cancellation of(Ack ack, Listing listing) {
        return new Cancellation(
                ack.account,
                listing.symbolOf(ack.instrument),
                ack.refId.toString(),
                ack.orderId,
                ack.filledQuantity,
                ack.cancelCause,
                ack.epoch,
                ack.sequence,
                ack.timeMicros,
                Sharding.shardOf(ack.instrument, listing.shardCount()),
                ack.position);
    }
}
