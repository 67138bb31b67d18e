package halyard.client;

import halyard.orders.Sharding;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Gives a {@link MarketListener} the feed as immutable records, with a snapshot of every instrument it asked for. */
final class MarketFeed implements FeedListener {
    private final Supplier<Listing> listings;
    private final List<Integer> asked;
    private final MarketListener listener;

    MarketFeed(Supplier<Listing> listings, Subscription subscription, MarketListener listener) {
        this.listings = listings;
        this.listener = listener;
        asked = subscription.instruments();
    }

    @Override
    public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
        Listing listing = listings.get();
        var all = new TreeMap<Integer, BookSnapshot>();
        for (int instrument : asked.isEmpty() ? listing.symbolsByInstrument().keySet() : asked) {
            if (Sharding.shardOf(instrument, listing.shardCount()) == shard) {
                all.put(instrument, new BookSnapshot(instrument, 0, List.of(), List.of()));
            }
        }
        books.forEach(book -> all.put(book.instrument(), book));
        all.forEach((instrument, book) -> listener.onSnapshot(listing.symbolOf(instrument), book));
    }

    @Override
    public void onUpdate(FeedUpdate update) {
        listener.onUpdate(MarketUpdate.of(update, listings.get()));
    }

    @Override
    public void onRefused(String reason) {
        listener.onRefused(reason);
    }
}
