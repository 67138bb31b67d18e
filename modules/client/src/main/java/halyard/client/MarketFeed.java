package halyard.client;

import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Gives a {@link MarketListener} the feed as immutable records, with a snapshot of every instrument it asked for. */
final class MarketFeed implements FeedListener {
    private static final int NONE = -1;

    private final Supplier<Listing> listings;
    private final List<Integer> asked;
    private final MarketListener listener;
    private final Consumer<String> onNotice;
    /** The shard whose snapshot has books that the listener has yet to hear. */
    private int unfinishedShard = NONE;

    MarketFeed(
            Supplier<Listing> listings, Subscription subscription, MarketListener listener, Consumer<String> onNotice) {
        this.onNotice = onNotice;
        this.listings = listings;
        this.listener = listener;
        asked = subscription.instruments();
    }

    /** Leaves out a shard whose snapshot is only partly delivered, so that a restart gets it again. */
    Cursors delivered(Cursors read) {
        return new Cursors(
                read.venueId(),
                read.shards().stream()
                        .filter(cursor -> cursor.shard() != unfinishedShard)
                        .toList());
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
        all.forEach((instrument, book) -> {
            unfinishedShard = instrument.equals(all.lastKey()) ? NONE : shard;
            listener.onSnapshot(listing.symbolOf(instrument), book);
        });
    }

    @Override
    public void onUpdate(FeedUpdate update) {
        listener.onUpdate(MarketUpdate.of(update, listings.get()));
    }

    @Override
    public void onNotice(FeedNotice notice) {
        listener.onNotice(listings.get().symbolOf(notice.instrument()), notice);
    }

    @Override
    public void onRefused(String reason) {
        tellRefusal(reason, listener, onNotice);
    }

    static void tellRefusal(String reason, MarketListener listener, Consumer<String> onNotice) {
        onNotice.accept("the subscription was refused: " + reason);
        listener.onRefused(reason);
    }

    private Stream<Integer> askedOf(int shard, Listing listing) {
        return (asked.isEmpty() ? listing.symbolsByInstrument().keySet() : asked)
                .stream().filter(instrument -> Sharding.shardOf(instrument, listing.shardCount()) == shard);
    }
}
