package halyard.adapter.feed;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.Position;
import halyard.gateway.directory.Login;
import halyard.gateway.feed.FeedHub;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.trades.ShardTrades;
import halyard.gateway.trades.TradeFile;
import halyard.orders.FeedNotice;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;
import org.agrona.collections.MutableReference;
import org.jspecify.annotations.Nullable;

/** Follows only the trades of every shard, which costs the replicas little, and stores what it makes of them if it has a file. */
final class TradeRecorder {
    private static final long TRIM_EVERY_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long SAVE_EVERY_NS = TimeUnit.SECONDS.toNanos(30);
    /** So a large file takes a megabyte a second of the disk. */
    private static final long REST_NS_A_BYTE = 1000;

    private final GatewayCore core;
    private final Loop loop;
    private final @Nullable TradeFile file;
    private final List<Follower> followers;
    private @Nullable Worker writer;
    private List<Cursor> savedCursors = List.of();
    private long nextTrimNs;
    private long nextSaveNs;

    TradeRecorder(GatewayCore core, FeedHub hub, @Nullable TradeFile file) {
        this.core = core;
        this.file = file;
        loop = core.context.loop();
        followers = IntStream.range(0, hub.shardCount)
                .mapToObj(shard -> new Follower(shard, new ShardTrades(hub.trades, loop, shard)))
                .toList();
        nextSaveNs = loop.nanoTime() + SAVE_EVERY_NS;
        if (file != null) {
            restore(file);
        }
    }

    /** Call it after the core's turn. */
    void work(long nowNs) {
        followers.forEach(Follower::work);
        if (nowNs >= nextTrimNs) {
            nextTrimNs = nowNs + TRIM_EVERY_NS;
            followers.forEach(follower -> follower.trades.trim());
        }
        if (file != null && nowNs >= nextSaveNs) {
            save(file, nowNs);
        }
    }

    private void restore(TradeFile from) {
        try {
            from.read()
                    .forEach(saved ->
                            followers.get(saved.cursor().shard()).trades.restore(saved));
        } catch (IOException e) {
            loop.log("makes its candles anew from the recent history, because it can't use " + from.path() + ": "
                    + e.getMessage());
        }
    }

    private void save(TradeFile to, long nowNs) {
        List<ShardTrades.Saved> shards = followers.stream()
                .flatMap(follower -> follower.trades.save().stream())
                .toList();
        List<Cursor> cursors = shards.stream().map(ShardTrades.Saved::cursor).toList();
        if (cursors.equals(savedCursors)) {
            nextSaveNs = nowNs + SAVE_EVERY_NS;
            return;
        }
        nextSaveNs = Long.MAX_VALUE;
        var length = new MutableLong();
        var failure = new MutableReference<IOException>();
        writer = writer == null ? loop.worker("candles") : writer;
        writer.run(
                () -> {
                    try {
                        length.set(to.write(shards));
                    } catch (IOException e) {
                        failure.set(e);
                    }
                },
                () -> {
                    if (failure.get() == null) {
                        savedCursors = cursors;
                    } else {
                        loop.log("can't store its candles in " + to.path() + ": " + failure.get());
                    }
                    nextSaveNs = loop.nanoTime() + Math.max(SAVE_EVERY_NS, REST_NS_A_BYTE * length.get());
                });
    }

    /** Each shard has a session, so that a refused cursor costs the others nothing. */
    private final class Follower extends QuietClient {
        private final int shard;
        private final ShardTrades trades;
        private final Repricer repricer;
        private @Nullable Session session;

        Follower(int shard, ShardTrades trades) {
            this.shard = shard;
            this.trades = trades;
            repricer = new Repricer(core, shard, trades);
        }

        void work() {
            Session open = session == null ? core.open(Login.PUBLIC, 0, List.of(), this) : session;
            session = open;
            if (!open.feed.isSubscribed() && open.reports.position(shard) != Position.NONE) {
                open.feed.subscribeToTrades(trades.begin(open.reports.position(shard), core.era(shard)));
            }
            trades.advance(
                    open.feed.position(shard),
                    core.era(shard),
                    core.instruments().all().size());
            if (open.feed.position(shard) != Position.NONE) {
                repricer.work();
            }
        }

        @Override
        public void onTick() {}

        @Override
        public void onFeedUpdate(FeedUpdate update) {
            trades.onUpdate(update);
        }

        @Override
        public void onFeedNotice(FeedNotice notice) {
            trades.onNotice(notice);
        }

        @Override
        public void onInvalid(long request, String reason) {
            startAnew("its history has changed");
        }

        @Override
        public void onEnded(EndCause cause, String reason) {
            session = null;
            trades.pause();
            if (core.shards[shard].replicas.mayHaveBeenMisled()) {
                startAnew("a replica that it followed has raised an alarm");
            }
        }

        private void startAnew(String cause) {
            loop.log("makes shard " + shard + "'s candles anew, because " + cause);
            trades.forget();
            repricer.abandon();
        }
    }
}
