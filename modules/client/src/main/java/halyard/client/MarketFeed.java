package halyard.client;

import halyard.orders.InstrumentStatus;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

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
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        Listing listing = listings.get();
        var all = new TreeMap<Integer, InstrumentStatus>();
        askedOf(shard, listing).forEach(instrument -> all.put(instrument, InstrumentStatus.unrestricted(instrument)));
        restricted.forEach(status -> all.put(status.instrument(), status));
        all.forEach((instrument, status) -> listener.onStatus(listing.symbolOf(instrument), status));
    }

    @Override
    public void onStatusChange(StatusChange change) {
        listener.onStatusChange(listings.get().symbolOf(change.instrument()), change);
    }

    @Override
    public void onSnapshot(int shard, long position, List<BookSnapshot> books) {
        Listing listing = listings.get();
        var all = new TreeMap<Integer, BookSnapshot>();
        askedOf(shard, listing)
                .forEach(instrument -> all.put(instrument, new BookSnapshot(instrument, 0, List.of(), List.of())));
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

    private Stream<Integer> askedOf(int shard, Listing listing) {
        return (asked.isEmpty() ? listing.symbolsByInstrument().keySet() : asked)
                .stream().filter(instrument -> Sharding.shardOf(instrument, listing.shardCount()) == shard);
    }
}
