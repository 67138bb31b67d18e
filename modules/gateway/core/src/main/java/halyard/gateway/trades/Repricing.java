package halyard.gateway.trades;

import halyard.gateway.reports.FeedUpdate;
import halyard.orders.TradeId;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the prices that a bust has cost a candle, from a second reading of its trades. */
public final class Repricing {
    final int instrument;
    final Candle candle;
    final BustedTrades busted;

    Prices prices = Prices.NONE;

    private final Set<TradeId> skipped;
    private int fillIndex;

    Repricing(int instrument, Candle candle, BustedTrades busted) {
        this.instrument = instrument;
        this.candle = candle;
        this.busted = busted;
        skipped = busted.stream().collect(Collectors.toSet());
    }

    /** The feed must start after this position. */
    public long after() {
        return candle.firstPosition() - 1;
    }

    public long through() {
        return candle.unpricedThrough();
    }

    public void onUpdate(FeedUpdate update) {
        if (update.instrument() != instrument || update.position() > through()) {
            return;
        }
        for (int i = 0; i < update.eventCount(); i++) {
            if (update.kind(i) == FeedUpdate.Kind.TRADE
                    && !skipped.contains(new TradeId(instrument, update.sequence(), fillIndex++))) {
                prices = prices.followedBy(Prices.of(update.price(i)));
            }
        }
        fillIndex = update.isLast() ? 0 : fillIndex;
    }
}
