package halyard.gateway.trades;

import halyard.orders.TradeId;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A list that never changes, and grows without a copy. It equals only itself. */
public final class BustedTrades {
    static final BustedTrades NONE = new BustedTrades(null, null);

    private final @Nullable TradeId latest;
    private final @Nullable BustedTrades earlier;

    private BustedTrades(@Nullable TradeId latest, @Nullable BustedTrades earlier) {
        this.latest = latest;
        this.earlier = earlier;
    }

    BustedTrades and(TradeId trade) {
        return new BustedTrades(trade, this);
    }

    BustedTrades from(long sequence) {
        BustedTrades kept = NONE;
        for (TradeId trade :
                stream().filter(each -> each.sequence() >= sequence).toList()) {
            kept = kept.and(trade);
        }
        return kept;
    }

    Stream<TradeId> stream() {
        return Stream.iterate(this, list -> list.earlier != null, list -> list.earlier)
                .map(list -> list.latest);
    }
}
