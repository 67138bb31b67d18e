package halyard.gateway.feed;

import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.trades.Renderings;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.MarketPhase;
import halyard.orders.Sharding;
import halyard.orders.Side;
import halyard.orders.StatusChange;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One shard's public books and log, on the keeper's thread. It takes the whole feed, from a snapshot on. */
public final class ShardFeed {
    /** Copying for snapshots may take one part in so many of the thread's time. */
    private static final int COPY_SHARE = 5;

    private static final class Entry {
        /** Null once it was too large to keep. */
        @Nullable
        PublicBook book = new PublicBook();

        InstrumentStatus status;
        FeedNotice.@Nullable Indicative indicative;
        long sequence;
        long timeMicros;
        boolean isWhole = true;

        Entry(int instrument) {
            status = InstrumentStatus.unrestricted(instrument);
        }

        int size() {
            return book == null ? 0 : book.size();
        }
    }

    private final FeedHub hub;
    private final Loop loop;
    private final int shard;
    private final Int2ObjectHashMap<Entry> entries = new Int2ObjectHashMap<>();
    private final AtomicLong copiedOrders = new AtomicLong();
    private @Nullable FeedLog log;
    private long orders;
    private long nextCopyNs;
    private boolean lacksBooks;

    public ShardFeed(FeedHub hub, Loop loop, int shard) {
        this.hub = hub;
        this.loop = loop;
        this.shard = shard;
    }

    /** Whether it has had to drop a book. */
    public boolean lacksBooks() {
        return lacksBooks;
    }

    /** Its readers turn to the replicas. */
    public void clear() {
        if (log != null) {
            log.close();
        }
        log = null;
        hub.setLog(shard, null);
        entries.clear();
        orders = 0;
        lacksBooks = false;
    }

    public void onSnapshot(ViewPart part, int definitions) {
        if (part.first) {
            clear();
        }
        for (int i = 0; i < part.sequences.size(); i++) {
            entryOf(part.sequences.instrument(i)).sequence = part.sequences.sequence(i);
        }
        for (int i = 0; i < part.orderCount; i++) {
            PublicBook book = entryOf(part.order(i).instrument).book;
            if (book != null) {
                book.add(part.order(i));
                countOrders(1);
            }
        }
        if (part.last) {
            log = new FeedLog(hub.settings, hub.shardCount, part.era, part.position, definitions);
            hub.setLog(shard, log);
        }
    }

    public void onSnapshotStatuses(List<InstrumentStatus> restricted) {
        restricted.forEach(status -> entryOf(status.instrument()).status = status);
    }

    public void onUpdate(FeedUpdate update) {
        Objects.requireNonNull(log).append(update);
        Entry entry = entryOf(update.instrument());
        entry.sequence = update.sequence();
        entry.timeMicros = update.timeMicros();
        entry.isWhole = update.isLast();
        if (entry.book != null) {
            int before = entry.book.size();
            entry.book.apply(update);
            countOrders(entry.book.size() - before);
        }
    }

    public void onStatusChange(StatusChange change) {
        Objects.requireNonNull(log).append(change.instrument(), change.position(), change);
        Entry entry = entryOf(change.instrument());
        entry.status = entry.status.with(change);
        if (entry.status.phase() == MarketPhase.CONTINUOUS) {
            entry.indicative = null;
        }
    }

    public void onNotice(FeedNotice notice) {
        Objects.requireNonNull(log).append(notice.instrument(), notice.position(), notice);
        if (notice.news() instanceof FeedNotice.Indicative indicative) {
            entryOf(notice.instrument()).indicative = indicative;
        }
    }

    /** The feed must stand between two positions. */
    public void onIdle(Sequences idle) {
        Objects.requireNonNull(log).appendIdle(idle.copy());
    }

    /** Shows readers what has come, which is complete up to the position, and answers for snapshots. Returns whether anything is new. */
    public boolean publish(long position, int definitions) {
        if (log == null) {
            return false;
        }
        boolean isNew = log.publish(position, definitions);
        if (!log.snapshotRequests.isEmpty() && log.isBetweenGroups() && loop.nanoTime() >= nextCopyNs) {
            long beganNs = loop.nanoTime();
            answerRequests(log);
            nextCopyNs = beganNs + COPY_SHARE * (loop.nanoTime() - beganNs);
        }
        return isNew;
    }

    public boolean hasRequests() {
        return log != null && !log.snapshotRequests.isEmpty();
    }

    /** Gives each watched book a new edition, if it has changed. */
    public static void edit(WatchedBooks books, List<ShardFeed> shards) {
        books.edit(watched ->
                shards.get(Sharding.shardOf(watched.instrument, shards.size())).edit(watched));
    }

    private void edit(WatchedBooks.Watched watched) {
        Entry entry = log == null ? null : entryOf(watched.instrument);
        BookEdition last = watched.edition;
        int levels = watched.levels();
        if (entry == null || entry.book == null) {
            watched.edition = null;
        } else if (levels == 0) {
            entry.book.forgetLevels();
        } else if (entry.isWhole
                && (last == null
                        || last.sequence() != entry.sequence
                        || last.levels() < levels
                        || !last.status().equals(entry.status)
                        || !Objects.equals(last.indicative(), entry.indicative))) {
            watched.edition = new BookEdition(
                    entry.sequence,
                    entry.timeMicros,
                    levels,
                    entry.book.bestLevels(Side.BUY, levels),
                    entry.book.bestLevels(Side.SELL, levels),
                    entry.status,
                    entry.indicative,
                    new Renderings());
        }
    }

    /** All who wait share one copy of each book. */
    private void answerRequests(FeedLog from) {
        var lease = new ShardImage.Lease(copiedOrders);
        var copies = new Int2ObjectHashMap<ShardImage.Book>();
        from.snapshotRequests.removeIf(request -> {
            if (!request.answer().isDone() && request.freshPosition() <= from.position()) {
                Optional<ShardImage> image = copy(request.wanted(), copies, lease)
                        .map(books -> new ShardImage(from.head(), books, lease.share()));
                if (!request.answer().complete(image) && image.isPresent()) {
                    lease.release();
                }
            }
            return request.answer().isDone();
        });
        lease.release();
    }

    private Optional<List<ShardImage.Book>> copy(
            Selection wanted, Int2ObjectHashMap<ShardImage.Book> copies, ShardImage.Lease lease) {
        int[] named = wanted.instruments();
        var books = new ArrayList<ShardImage.Book>();
        for (int instrument : named != null
                ? named
                : entries.keySet().stream().mapToInt(Integer::intValue).sorted().toArray()) {
            Entry entry = entries.get(instrument);
            if (entry == null) {
                continue;
            }
            ShardImage.Book copy = copies.get(instrument);
            if (copy == null) {
                if (entry.book == null || copiedOrders.get() + entry.size() > hub.settings.orders()) {
                    return Optional.empty();
                }
                lease.add(entry.size());
                copy = new ShardImage.Book(entry.status, entry.sequence, entry.book.copyOrders());
                copies.put(instrument, copy);
            }
            books.add(copy);
        }
        return Optional.of(books);
    }

    private void countOrders(int change) {
        orders += change;
        if (orders > hub.settings.orders()) {
            Entry largest = Collections.max(entries.values(), Comparator.comparingInt(Entry::size));
            loop.log("has no room for the " + largest.size() + " orders of instrument " + largest.status.instrument()
                    + ": the replicas serve its snapshots, and its streams of depth stop");
            orders -= largest.size();
            largest.book = null;
            lacksBooks = true;
        }
    }

    private Entry entryOf(int instrument) {
        return entries.computeIfAbsent(instrument, Entry::new);
    }
}
