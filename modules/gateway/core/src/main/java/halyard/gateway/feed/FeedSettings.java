package halyard.gateway.feed;

import halyard.gateway.trades.TradeBoard;

/**
 * The limits of a node's {@link FeedHub}.
 *
 * @param leastSubscribers with fewer, it costs the replicas less to send each its own instruments than the node all of them
 * @param logBytes of each shard's latest updates
 * @param chunkEntries a power of two
 * @param orders in each shard's public books, and as many again in the snapshots that are being sent
 * @param candles of all instruments
 * @param lookBackPositions how much of each shard's history is read for trades, by a node that has none stored
 */
public record FeedSettings(
        int leastSubscribers, long logBytes, int chunkEntries, long orders, long candles, long lookBackPositions) {
    /** Small enough that a simulation reaches the limits. */
    public static final FeedSettings TINY = new FeedSettings(1, 32 << 10, 32, 2000, 10_000, 500_000);

    private static final int BYTES_AN_ORDER = 160;
    private static final int BYTES_A_CANDLE = 96;
    private static final int BYTES_A_TRADE = 128;

    TradeBoard.Limits ofTrades() {
        return new TradeBoard.Limits(logBytes / BYTES_A_TRADE, candles, lookBackPositions);
    }

    /** It takes at most a quarter of the heap. */
    public static FeedSettings ofGateway(long heapBytes, int shards) {
        return within(heapBytes / 4, shards, 16, 500_000);
    }

    public static FeedSettings ofFeedNode(long heapBytes, int shards) {
        return within(heapBytes / 2, shards, 1, 20_000_000);
    }

    private static FeedSettings within(long bytes, int shards, int leastSubscribers, long lookBackPositions) {
        return new FeedSettings(
                leastSubscribers,
                bytes / 4 / shards,
                2048,
                bytes / 2 / shards / BYTES_AN_ORDER,
                bytes / 3 / BYTES_A_CANDLE,
                lookBackPositions);
    }
}
