package halyard.adapter.feed;

import halyard.gateway.feed.FeedHub;
import halyard.gateway.feed.ShardFeed;
import halyard.gateway.feed.WatchedBooks;
import halyard.gateway.reports.Streams;
import halyard.gateway.session.GatewayCore;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The thread that fills a node's {@link FeedHub}. It follows the whole feed only while that is in demand, and until then costs nothing. */
public final class FeedKeeper implements Duty {
    /** Subscribers come back, and a snapshot of every book is dear. */
    private static final long LINGER_NS = TimeUnit.SECONDS.toNanos(60);
    /** A book that was too large to keep may have shrunk by then, and a node that it follows may be back. */
    private static final long RELOAD_NS = TimeUnit.MINUTES.toNanos(10);

    private final FeedHub hub;
    private final Supplier<GatewayCore> newCore;
    private final FeedService service;
    private final Loop loop;
    private final List<ShardFeed> shards;
    private @Nullable GatewayCore core;
    private @Nullable TradeRecorder recorder;
    private @Nullable FeedSource source;
    private @Nullable RelayServer relay;
    private boolean lacksUpstream;
    private long neededNs;
    private long followedNs;
    private long editedTick;

    public FeedKeeper(FeedService service, Loop loop, Supplier<GatewayCore> newCore) {
        hub = service.hub();
        this.newCore = newCore;
        this.service = service;
        this.loop = loop;
        shards = IntStream.range(0, hub.shardCount)
                .mapToObj(shard -> new ShardFeed(hub, loop, shard))
                .toList();
    }

    @Override
    public long work(long nowNs) {
        if (core == null && !hub.needsBooks() && !hub.trades.isWanted()) {
            return Long.MAX_VALUE;
        }
        core = core == null ? newCore.get() : core;
        if (recorder == null && hub.trades.isWanted()) {
            recorder = new TradeRecorder(core, hub, service.tradeFile());
        }
        if (relay == null && service.relay() != null) {
            relay = new RelayServer(core, service.relay());
        }
        followIfNeeded(core, nowNs);
        long dueNs = core.work(nowNs);
        if (recorder != null) {
            recorder.work(nowNs);
        }
        if (relay != null) {
            relay.work();
        }
        return source == null ? dueNs : Math.min(dueNs, keepBooks(source, nowNs));
    }

    private void followIfNeeded(GatewayCore from, long nowNs) {
        if (hub.needsBooks()) {
            neededNs = nowNs;
            if (source == null) {
                source = service.upstream() == null || lacksUpstream
                        ? new ReplicaSource(from, shards)
                        : new RelaySource(from, shards, service.upstream());
                followedNs = nowNs;
            }
        }
    }

    private long keepBooks(FeedSource from, long nowNs) {
        from.work();
        if (from.hasEnded()
                || nowNs - neededNs > LINGER_NS
                || (nowNs - followedNs > RELOAD_NS
                        && (lacksUpstream || shards.stream().anyMatch(ShardFeed::lacksBooks)))) {
            stopFollowing(from);
            return nowNs;
        }
        boolean hasNews = false;
        long dueNs = Long.MAX_VALUE;
        for (int shard = 0; shard < shards.size(); shard++) {
            hasNews |= shards.get(shard).publish(from.position(shard), from.definitions(shard));
            dueNs = shards.get(shard).hasRequests() ? nowNs + Streams.POLL_NS : dueNs;
        }
        if (hasNews) {
            hub.announce();
        }
        if (nowNs / WatchedBooks.TICK_NS > editedTick) {
            editedTick = nowNs / WatchedBooks.TICK_NS;
            ShardFeed.edit(hub.watched, shards);
        }
        return Math.min(dueNs, (editedTick + 1) * WatchedBooks.TICK_NS);
    }

    private void stopFollowing(FeedSource from) {
        lacksUpstream = from.hasEnded() && from instanceof RelaySource;
        if (lacksUpstream) {
            loop.log("follows the replicas for now, because the feed node at " + service.upstream() + " has failed it");
        }
        from.close();
        source = null;
        shards.forEach(ShardFeed::clear);
        ShardFeed.edit(hub.watched, shards);
        hub.announce();
    }
}
