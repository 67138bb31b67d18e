package halyard.gateway.trades;

import halyard.orders.Side;
import halyard.orders.TradeId;
import org.jspecify.annotations.Nullable;

/** A trade or its bust, in an instrument's chain from the newest back. The keeper cuts the chain off; nothing else changes. */
public final class TapeEntry {
    /** For one that was read from a file, that of the file's end. */
    final long position;

    /** A bust's own. */
    public final long sequence;

    public final TradeId trade;
    public final long timeMicros;
    public final long price;
    public final long quantity;
    /** Null for a bust. */
    public final @Nullable Side takerSide;

    /** Of the entry before it. If that was never known, nothing before this one's own is. */
    final long olderSequence;

    volatile @Nullable TapeEntry older;

    TapeEntry(
            long position,
            long sequence,
            TradeId trade,
            long timeMicros,
            long price,
            long quantity,
            @Nullable Side takerSide,
            long olderSequence) {
        this.position = position;
        this.sequence = sequence;
        this.trade = trade;
        this.timeMicros = timeMicros;
        this.price = price;
        this.quantity = quantity;
        this.takerSide = takerSide;
        this.olderSequence = olderSequence;
    }

    /** What it adds to the count of trades that stand. */
    int netTrades() {
        return isBust() ? -1 : 1;
    }

    public boolean isBust() {
        return takerSide == null;
    }
}
