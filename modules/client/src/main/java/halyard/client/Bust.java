package halyard.client;

import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.orders.Side;
import halyard.orders.TradeId;

/**
 * An operator has undone the {@link Execution} with this {@code tradeSequence}, fill index and maker flag. The order's filled quantity
 * falls by the trade's, and what it has open stays.
 *
 * @param sequence the bust's own
 */
public record Bust(
        int account,
        String symbol,
        String clientId,
        long orderId,
        Side side,
        long quantity,
        long price,
        boolean maker,
        long tradeSequence,
        int fillIndex,
        int epoch,
        long sequence,
        long timeMicros,
        int shard,
        long position,
        TradeId tradeId) {
    static Bust of(BustReportDecoder in, Listing listing) {
        return new Bust(
                in.account(),
                listing.symbolOf(in.instrument()),
                in.clientId(),
                in.orderId(),
                Wire.side(in.sideRaw()),
                in.quantity(),
                in.price(),
                in.makerRaw() != 0,
                in.tradeSequence(),
                in.fillIndex(),
                in.epoch(),
                in.sequence(),
                in.timeMicros(),
                in.shard(),
                in.position(),
                new TradeId(in.instrument(), in.tradeSequence(), in.fillIndex()));
    }
}
