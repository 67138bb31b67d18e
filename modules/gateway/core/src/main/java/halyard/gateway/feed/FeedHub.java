package halyard.gateway.feed;

import halyard.gateway.trades.TradeBoard;
import halyard.runtime.Loop;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a node's threads share of the public feed. One of them, the keeper, follows the feed and fills it, but only while it is in
 * demand. Safe from any thread.
 */
public final class FeedHub {
    /** A queue's reference takes a sixteenth of what its trade does, so all queues take half as much as the tapes. */
    private static final int QUEUED_PER_FRESH_TRADE = 8;

    public final FeedSettings settings;
    public final int shardCount;
    public final WatchedBooks watched = new WatchedBooks(this::wake);
    public final TradeBoard trades;

    private final AtomicLong queuedTrades = new AtomicLong();
    private final AtomicReferenceArray<FeedLog> logs;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final AtomicInteger subscriptions = new AtomicInteger();
    private final AtomicInteger viewers = new AtomicInteger();
    private final AtomicLong version = new AtomicLong();
    private final LongAdder sent = new LongAdder();
    private volatile @Nullable Loop keeper;

    public FeedHub(FeedSettings settings, int shardCount) {
        this.settings = settings;
        this.shardCount = shardCount;
        logs = new AtomicReferenceArray<>(shardCount);
        trades = new TradeBoard(shardCount, settings.ofTrades(), this::wake);
    }

    /** Starts the keeper's thread, unless that has been done. */
    public synchronized void startKeeper(Supplier<Loop> start) {
        if (keeper == null) {
            keeper = start.get();
        }
    }

    public int subscriptions() {
        return subscriptions.get();
    }

    /** Connections that watch streams for people. */
    public int viewers() {
        return viewers.get();
    }

    public void countViewers(int change) {
        viewers.addAndGet(change);
    }

    /** Each viewer amid a burst has its own queue of the trades that it lacks. */
    public void countQueuedTrades(long change) {
        queuedTrades.addAndGet(change);
    }

    public boolean mayQueueStaleTrades() {
        return queuedTrades.get() < QUEUED_PER_FRESH_TRADE * trades.limits.freshTrades() * shardCount;
    }

    /** Messages to subscribers and viewers, from this node's memory. */
    public long sent() {
        return sent.sum();
    }

    public void countSent(long messages) {
        sent.add(messages);
    }

    /** Those whose whole feed the node follows now. */
    public long shardsInMemory() {
        return IntStream.range(0, shardCount)
                .filter(shard -> logs.get(shard) != null)
                .count();
    }

    public boolean needsBooks() {
        return subscriptions() >= settings.leastSubscribers() || !watched.isEmpty();
    }

    /** The keeper has published more of some log. */
    public void announce() {
        version.incrementAndGet();
        listeners.forEach(Runnable::run);
    }

    void countSubscriptions(int change) {
        if (subscriptions.addAndGet(change) == settings.leastSubscribers()) {
            wake();
        }
    }

    void wake() {
        Loop loop = keeper;
        if (loop != null) {
            loop.wake();
        }
    }

    void onPublished(Runnable listener) {
        listeners.add(listener);
    }

    long version() {
        return version.get();
    }

    @Nullable
    FeedLog logOf(int shard) {
        return logs.get(shard);
    }

    void setLog(int shard, @Nullable FeedLog log) {
        logs.set(shard, log);
    }
}
