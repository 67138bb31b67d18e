package halyard.gateway.feed;

import halyard.gateway.trades.Renderings;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An instrument's best price levels and status after a sequence number, as viewers share them.
 *
 * @param timeMicros of that update, or 0 if it came before the node's snapshot
 * @param levels the most that each side has
 */
public record BookEdition(
        long sequence,
        long timeMicros,
        int levels,
        List<PublicBook.Level> bids,
        List<PublicBook.Level> asks,
        InstrumentStatus status,
        FeedNotice.@Nullable Indicative indicative,
        Renderings renderings) {}
