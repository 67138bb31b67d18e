package halyard.gateway.reports;

import halyard.gateway.feed.FeedLog;
import halyard.gateway.feed.LogReader;
import halyard.gateway.queries.Query;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A session's feed from one shard. The node's own memory serves it wherever that can. The replicas serve the rest: a cursor from long
 * ago, or any subscriber of a node that has too few to follow the whole feed.
 */
final class ShardSubscription {
    private final Subscription whole;
    private final Session session;
    private final Shard shard;
    private final int @Nullable [] instruments;

    /** It is in the shard's streams only while the replicas serve. */
    private Reader reader;

    private @Nullable LogReader fromLog;
    /** One that the node's books may still take over. */
    private @Nullable SnapshotView waitingView;

    ShardSubscription(Subscription whole, Session session, Shard shard, int @Nullable [] instruments) {
        this.whole = whole;
        this.session = session;
        this.shard = shard;
        this.instruments = instruments;
        reader = Reader.ofFeed(session, shard.index, instruments, null);
    }

    void startWithSnapshot() {
        FeedLog log = whole.logOf(shard);
        if (log == null) {
            waitingView = whole.startView(shard, reader);
            return;
        }
        shard.fresh.await(reader, freshPosition -> readLog(log, started -> started.startWithSnapshot(freshPosition)));
    }

    void findNow(Runnable whenPlaced) {
        if (whole.logOf(shard) == null) {
            shard.streams.expect(reader);
        }
        shard.cursors.starts.begin(reader, false, whenPlaced);
    }

    /** After {@link #findNow}. If that has yet to find a fresh position, the feed starts when it does. */
    void startFromNow() {
        FeedLog log = whole.logOf(shard);
        long position = reader.place().position();
        if (reader.start == null && log != null && log.reaches(position)) {
            leaveReplicas();
            readLog(log, started -> started.startAfter(position));
        } else {

            shard.cursors.admit(reader, null);
        }
    }

    void startAfter(Cursor cursor) {
        FeedLog log = whole.logOf(shard);
        long position = cursor.position();
        if (log != null && log.reaches(position) && cursor.era() == shard.era() && cursor.seen() <= log.position()) {
            readLog(log, started -> started.startAfter(position));
        } else {
            readReplicas(cursor);
        }
    }

    void startWithOnlyTrades(Cursor cursor) {
        reader = Reader.ofFeed(session, shard.index, null, cursor);
        reader.wantsOnlyTrades = true;
        shard.cursors.admit(reader, cursor);
    }

    Reader reader() {
        return reader;
    }

    long position() {
        return fromLog == null ? shard.streams.positionOf(reader) : fromLog.position();
    }

    void sendIdle() {
        if (shard.streams.isLevel(reader) && !reader.wantsOnlyTrades) {
            shard.sequences.sendIdle(reader);
        }
    }

    /** Call it outside any scan. */
    void moveToLogIfPossible() {
        FeedLog log = fromLog == null ? whole.logOf(shard) : null;
        if (log == null) {
            return;
        }
        long position = shard.streams.positionOf(reader);
        if (waitingView != null && waitingView.state == Query.State.QUEUED) {
            leaveReplicas();
            startWithSnapshot();
        } else if (position != Session.NO_POSITION && log.reaches(position) && shard.streams.isBetweenGroups(reader)) {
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

    private void leaveReplicas() {
        shard.streams.remove(reader);
        reader = Reader.ofFeed(session, shard.index, instruments, null);
        waitingView = null;
    }

    private void readLog(FeedLog log, Consumer<LogReader> start) {
        fromLog = new LogReader(session, shard, log, instruments, this::onOutsideLog);
        start.accept(fromLog);
        whole.serve(shard, fromLog);
    }

    private void readReplicas(Cursor cursor) {
        reader = Reader.ofFeed(session, shard.index, instruments, cursor);
        shard.cursors.admit(reader, cursor);
    }

    private void onOutsideLog(long position) {
        fromLog = null;
        if (position == LogReader.BEFORE_SNAPSHOT) {
            whole.startView(shard, reader);
        } else {
            readReplicas(new Cursor(shard.index, position, 0, shard.era(), position));
        }
    }
}
