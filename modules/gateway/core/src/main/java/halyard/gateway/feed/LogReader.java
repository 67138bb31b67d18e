package halyard.gateway.feed;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.Position;
import halyard.gateway.queries.Sequences;
import halyard.gateway.reports.ShardReports;
import halyard.orders.FeedNotice;
import halyard.orders.StatusChange;
import java.util.BitSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One subscriber's place in a {@link FeedLog}. Live, behind or stalled, it is served by the same visits. */
final class LogReader {
    /** In place of a position: the subscriber has yet to get its snapshot. */
    static final long BEFORE_SNAPSHOT = Position.NONE;

    /** The log holds what it lacks, so little need wait in its socket's queue. */
    private static final int MAX_BACKLOG = 32 << 10;

    /** Then it lets go of its copy of the books, whose room others need. */
    private static final long STALLED_SNAPSHOT_NS = TimeUnit.SECONDS.toNanos(5);

    // Work is counted in the log's words, of which an update has about eight.
    private static final int WORDS_A_VISIT = 16 << 10;
    private static final int WORDS_A_CHUNK = 64;
    private static final int WORDS_A_SNAPSHOT_PART = 4096;

    /** How a visit ended. */
    enum Progress {
        LEVEL,
        /** It could take more at once. */
        BEHIND,
        /** For its client, its snapshot or a listing. */
        WAITING,
        ENDED
    }

    private final Subscriber subscriber;
    private final ShardReports shard;
    private final FeedLog log;
    private final Selection wanted;
    private final LongConsumer onOutside;

    private @Nullable CompletableFuture<Optional<ShardImage>> image;
    private @Nullable ImageSender sender;
    /** Null before the snapshot, and once the log has dropped it. */
    private @Nullable LogChunk chunk;

    private int entry;
    /** All up to here has been sent. */
    private long position = BEFORE_SNAPSHOT;

    private long lastSentPosition = BEFORE_SNAPSHOT;
    private long sentPartNs;
    private boolean ended;

    /** If the log can't serve it, it ends, and {@code onOutside} hears from where the replicas must. */
    LogReader(
            Subscriber subscriber,
            ShardReports shard,
            FeedLog log,
            int @Nullable [] instruments,
            LongConsumer onOutside) {
        this.subscriber = subscriber;
        this.shard = shard;
        this.log = log;
        this.onOutside = onOutside;
        wanted = new Selection(instruments);
    }

    void startAfter(long sentPosition) {
        position = sentPosition;
        chunk = log.chunkAfter(position);
    }

    void startWithSnapshot(long freshPosition) {
        image = new CompletableFuture<>();
        log.snapshotRequests.add(new ShardImage.Request(wanted, freshPosition, image));
    }

    long position() {
        return position;
    }

    void end() {
        ended = true;
        chunk = null;
        releaseImage();
    }

    Progress visit(Visit visit) {
        if (ended) {
            return Progress.ENDED;
        }
        visit.hasSent = false;
        Progress progress = image == null ? readLog(visit) : sendSnapshot(image, visit);
        if (visit.hasSent) {
            subscriber.onOutput().run();
        }
        return ended ? Progress.ENDED : progress;
    }

    private Progress sendSnapshot(CompletableFuture<Optional<ShardImage>> answer, Visit visit) {
        if (sender == null) {
            if (!answer.isDone() && !log.isClosed()) {
                return Progress.WAITING;
            }
            Optional<ShardImage> made = answer.getNow(Optional.empty());
            if (made.isEmpty()) {
                return leave();
            }
            sender = new ImageSender(made.get(), shard.index, log.era);
            sentPartNs = visit.nowNs;
        }
        ImageSender sending = sender;
        if (!isReadyFor(sending.head(), visit)) {
            return visit.nowNs - sentPartNs > STALLED_SNAPSHOT_NS ? leave() : Progress.WAITING;
        }
        sentPartNs = visit.nowNs;
        visit.count(WORDS_A_SNAPSHOT_PART);
        if (sending.sendPart(subscriber.client(), visit.part) && !ended) {
            chunk = sending.head().chunk();
            entry = sending.head().count();
            position = sending.head().position();
            releaseImage();
        }
        return Progress.BEHIND;
    }

    private Progress readLog(Visit visit) {
        LogHead head = log.head();
        boolean isReady = isReadyFor(head, visit);
        for (long limit = visit.words + WORDS_A_VISIT; visit.words < limit && !ended; ) {
            LogChunk reading = chunk;
            LogChunk next = reading == null ? null : reading.next;
            boolean isLast = head.chunk().equals(reading);
            if (reading == null || (!isLast && next == null) || log.isClosed()) {
                chunk = null;
                return isReady ? leave() : Progress.WAITING;
            }
            if (!isReady) {
                return Progress.WAITING;
            }
            read(reading, isLast ? head.count() : reading.count, visit);
            if (isLast) {
                position = Math.max(position, head.position());
                return Progress.LEVEL;
            }
            chunk = Objects.requireNonNull(next);
            entry = 0;
            position = Math.max(position, chunk.position(0) - 1);
        }
        return Progress.BEHIND;
    }

    private void read(LogChunk from, int end, Visit visit) {
        BitSet marks = visit.marks;
        marks.clear();
        from.select(wanted, entry, end, marks);
        for (int i = marks.nextSetBit(entry); i >= 0 && !ended; i = marks.nextSetBit(i + 1)) {
            if (from.position(i) > position) {
                send(from, i, visit);
            }
        }
        entry = end;
        visit.words += WORDS_A_CHUNK;
    }

    private void send(LogChunk from, int index, Visit visit) {
        Object news = from.news(index);
        if (news instanceof Sequences idle) {
            sendIdle(idle, visit);
            return;
        }
        lastSentPosition = from.position(index);
        if (news instanceof StatusChange change) {
            subscriber.client().onStatusChange(change);
        } else if (news instanceof FeedNotice notice) {
            subscriber.client().onFeedNotice(notice);
        } else {
            subscriber.client().onFeedUpdate(from.update(index, visit.update));
        }
        visit.count(news == null ? visit.update.wordCount() : WORDS_A_CHUNK);
    }

    private void sendIdle(Sequences all, Visit visit) {
        Sequences own = visit.part.sequences;
        own.clear();
        for (int i = 0; i < all.size(); i++) {
            if (wanted.has(all.instrument(i))) {
                own.add(all.instrument(i), all.sequence(i));
            }
        }
        visit.words += all.size();
        if (own.size() > 0) {
            subscriber.client().onFeedHeartbeat(own);
            visit.count(own.size());
        }
    }

    private boolean isReadyFor(LogHead head, Visit visit) {
        if (visit.backlog == Visit.UNKNOWN) {
            visit.backlog = subscriber.caller().outflow.backlog();
        }
        return visit.backlog <= MAX_BACKLOG && shard.rules.definitions.all().size() >= head.definitions();
    }

    private Progress leave() {
        end();
        if (lastSentPosition <= position) {
            onOutside.accept(position);
        } else if (log.isClosed()) {
            subscriber
                    .caller()
                    .end(EndCause.UNAVAILABLE, "this node has started its feed anew; resume from the cursors");
        } else {
            // The replicas could only send the whole position again.
            subscriber
                    .caller()
                    .end(
                            EndCause.TOO_SLOW,
                            "the client fell too far behind inside one position; resume from its cursors");
        }
        return Progress.ENDED;
    }

    private void releaseImage() {
        if (image != null && !image.complete(Optional.empty())) {
            image.join().ifPresent(made -> made.lease().release());
        }
        image = null;
        sender = null;
    }
}
