package halyard.client;

import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.orders.TradeId;

/**
 * One order's side of a final trade. Within an instrument, the sequence, the fill index and the maker flag name it.
 *
 * @param clientId the order's name: the ID of its new
 * @param openQuantity what the order had left to fill just after this trade
 */
public record Execution(
        int account,
        String symbol,
        String clientId,
        long orderId,
        Side side,
        long quantity,
        long price,
        long openQuantity,
        boolean maker,
        int epoch,
        long sequence,
        int fillIndex,
        long timeMicros,
        int shard,
        long position,
        TradeId tradeId) {

    static Execution of(FillReport fill, Listing listing) {
        return of(
                fill,
                listing.symbolOf(fill.instrument),
                fill.clientId.toString(),
                Sharding.shardOf(fill.instrument, listing.shardCount()));
    }

    static Execution of(FillReport fill, String symbol, String clientId, int shard) {
        return new Execution(
                fill.account,
                symbol,
                clientId,
                fill.orderId,
                fill.side,
                fill.quantity,
                fill.price,
                fill.openQuantity,
                fill.maker,
                fill.epoch,
                fill.sequence,
                fill.fillIndex,
                fill.timeMicros,
                shard,
                fill.position,
                fill.tradeId());
    }
}
