package halyard.client;

import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.Sharding;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An action's final ack. The action survives the loss of any one site.
 *
 * @param repeat whether the ID had been sequenced before, so that this is its first outcome told again
 * @param fills those that this action made at once; they also come in the report stream
 */
public record Receipt(
        ActionKind kind,
        int account,
        String symbol,
        String clientId,
        Outcome outcome,
        long orderId,
        long openQuantity,
        long filledQuantity,
        int epoch,
        long sequence,
        long timeMicros,
        boolean repeat,
        List<Execution> fills,
        int shard,
        long position) {

    static Receipt of(Ack ack, Listing listing) {
        String symbol = listing.symbolOf(ack.instrument);
        int shard = Sharding.shardOf(ack.instrument, listing.shardCount());
        // All the fills are of one order, and a sweep has very many.
        String orderName = ack.fillCount == 0 ? "" : ack.fill(0).clientId.toString();
        List<Execution> fills = IntStream.range(0, ack.fillCount)
                .mapToObj(i -> Execution.of(ack.fill(i), symbol, orderName, shard))
                .toList();
        return new Receipt(
                ack.kind,
                ack.account,
                symbol,
                ack.clientId.toString(),
                ack.outcome,
                ack.orderId,
                ack.openQuantity,
                ack.filledQuantity,
                ack.epoch,
                ack.sequence,
                ack.timeMicros,
                ack.repeat,
                fills,
                shard,
                ack.position);
    }
}
