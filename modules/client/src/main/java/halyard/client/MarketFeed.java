package halyard.client;

import halyard.orders.Sharding;
import java.util.List;
import java.util.TreeMap;

/** Gives a {@link MarketListener} the feed as immutable records, with a snapshot of every instrument it asked for. */
final class MarketFeed implements FeedListener {
    private final Listing listing;
    private final List<Integer> instruments;
    private final MarketListener listener;

    MarketFeed(Listing listing, Subscription subscription, MarketListener listener) {
        this.listing = listing;
        this.listener = listener;
        List<Integer> asked = subscription.instruments();
        instruments =
                asked.isEmpty() ? List.copyOf(listing.symbolsByInstrument().keySet()) : asked;
    }

    @Override
    public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
        var all = new TreeMap<Integer, BookSnapshot>();
        for (int instrument : instruments) {
            if (Sharding.shardOf(instrument, listing.shardCount()) == shard) {
                all.put(instrument, new BookSnapshot(instrument, 0, List.of(), List.of()));
            }
        }
        books.forEach(book -> all.put(book.instrument(), book));
        all.forEach((instrument, book) -> listener.onSnapshot(listing.symbolOf(instrument), book));
    }

    @Override
    public void onUpdate(FeedUpdate update) {
        listener.onUpdate(MarketUpdate.of(update, listing));
    }

    @Override
    public void onRefused(String reason) {
        listener.onRefused(reason);
    }
}
