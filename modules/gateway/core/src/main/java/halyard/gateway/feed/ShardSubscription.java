package halyard.gateway.feed;

import halyard.gateway.base.Position;
import halyard.gateway.queries.Query;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.ShardReports;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's feed from one shard. The node's own memory serves it wherever that can. The replicas serve the rest: a cursor from long
 * ago, or any subscriber of a node that has too few to follow the whole feed.
 */
final class ShardSubscription {
    /**
     * What a subscription's shards share.
     *
     * @param onRefused hears why a cursor is no good
     */
    record Whole(
            Subscriber subscriber,
            FeedRounds rounds,
            FeedRounds.Readers logReaders,
            List<SnapshotView> views,
            Consumer<String> onRefused) {}

    private final Whole whole;
    private final ShardReports shard;
    private final int @Nullable [] instruments;

    /** It is in the shard's streams only while the replicas serve. */
    private Reader reader;

    private @Nullable LogReader fromLog;
    /** One that the node's books may still take over. */
    private @Nullable SnapshotView waitingView;

    ShardSubscription(Whole whole, ShardReports shard, int @Nullable [] instruments) {
        this.whole = whole;

        this.shard = shard;
        this.instruments = instruments;
        reader = newReader(null);
    }

    void startWithSnapshot() {
        FeedLog log = log();
        if (log == null) {
            waitingView = startView();
            return;
        }
        shard.fresh.await(
                reader::hasEnded, freshPosition -> readLog(log, started -> started.startWithSnapshot(freshPosition)));
    }

    void findNow(Runnable whenPlaced) {
        if (log() == null) {
            shard.streams.expect(reader);
        }
        shard.cursors.starts.begin(reader, false, whenPlaced);
    }

    /** After {@link #findNow}. If that has yet to find a fresh position, the feed starts when it does. */
    void startFromNow() {
        FeedLog log = log();
        long position = reader.place().position();
        if (reader.isPlaced() && log != null && log.reaches(position)) {
            leaveReplicas();
            readLog(log, started -> started.startAfter(position));
        } else {

            shard.cursors.admit(reader, null);
        }
    }

    void startAfter(Cursor cursor) {
        FeedLog log = log();
        long position = cursor.position();
        if (log != null && log.reaches(position) && cursor.era() == shard.era() && cursor.seen() <= log.position()) {
            readLog(log, started -> started.startAfter(position));
        } else {
            readReplicas(cursor);
        }
    }

    void startWithOnlyTrades(Cursor cursor) {
        reader = Reader.ofTrades(whole.subscriber.recipient(), cursor, whole.onRefused);
        shard.cursors.admit(reader, cursor);
    }

    long position() {
        return fromLog == null ? shard.streams.positionOf(reader) : fromLog.position();
    }

    void sendIdle() {
        if (shard.streams.isLevel(reader)) {
            shard.sequences.sendIdle(reader);
        }
    }

    /** Call it outside any scan. */
    void moveToLogIfPossible() {
        FeedLog log = fromLog == null ? log() : null;
        if (log == null) {
            return;
        }
        long position = shard.streams.positionOf(reader);
        if (waitingView != null && waitingView.state == Query.State.QUEUED) {
            leaveReplicas();
            startWithSnapshot();
        } else if (position != Position.NONE && log.reaches(position) && shard.streams.isBetweenGroups(reader)) {
            leaveReplicas();
            readLog(log, started -> started.startAfter(position));
        }
    }

    void end() {
        shard.streams.remove(reader);
        if (fromLog != null) {
            fromLog.end();
        }
    }

    private Reader newReader(@Nullable Cursor cursor) {
        return Reader.ofFeed(whole.subscriber.recipient(), shard.index, instruments, cursor, whole.onRefused);
    }

    private @Nullable FeedLog log() {
        return whole.subscriber.isNodesOwn() ? null : whole.rounds.logOf(shard);
    }

    private SnapshotView startView() {
        var view = new SnapshotView(shard, reader, whole.subscriber.client(), whole.views);
        whole.views.add(view);
        view.start();
        return view;
    }

    private void leaveReplicas() {
        shard.streams.remove(reader);
        reader = newReader(null);
        waitingView = null;
    }

    private void readLog(FeedLog log, Consumer<LogReader> start) {
        fromLog = new LogReader(whole.subscriber, shard, log, instruments, this::onOutsideLog);
        start.accept(fromLog);
        whole.rounds.add(whole.logReaders, shard.index, fromLog);
    }

    private void readReplicas(Cursor cursor) {
        reader = newReader(cursor);
        shard.cursors.admit(reader, cursor);
    }

    private void onOutsideLog(long position) {
        fromLog = null;
        if (position == LogReader.BEFORE_SNAPSHOT) {
            startView();
        } else {
            readReplicas(new Cursor(shard.index, position, 0, shard.era(), position));
        }
    }
}
