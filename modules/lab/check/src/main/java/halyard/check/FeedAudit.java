package halyard.check;

import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.orders.Sharding;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Follows one subscriber's feed, through all its connections: every number of every instrument, once and in order. */
final class FeedAudit {
    /**
     * What a subscriber asked for.
     *
     * @param instruments none means all
     * @param cursors positions by shard
     */
    record Request(boolean snapshot, Set<Integer> instruments, Map<Integer, Long> cursors) {}

    private static final class ShardFeed {
        final Long2LongHashMap sequences = new Long2LongHashMap(Watermark.UNKNOWN);
        boolean restAreZero;
        /** All updates up to here have arrived. */
        long completeThrough;

        long highestPosition;
        /** A resumed subscription may bring updates up to here a second time. */
        long replayThrough;

        long lowestPosition;

        @Nullable
        SnapshotParts snapshot;
    }

    private final Evidence evidence;
    private final History.Dealer history;
    private final int client;
    private final Int2ObjectHashMap<ShardFeed> shards = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<SeenUpdate> unfinished = new Int2ObjectHashMap<>();
    private Set<Integer> instruments = Set.of();
    private int shardCount = 1;
    private long lastSeenAt;

    FeedAudit(Evidence evidence, History.Dealer history, int client) {
        this.evidence = evidence;
        this.history = history;
        this.client = client;
    }

    /** The first subscription on a later connection resumes the old one, so it may leave no gap. */
    void onSubscribed(Request request, boolean firstOnConnection, int shardCount) {
        boolean sameInstruments = request.instruments.equals(instruments);
        for (int shard : List.copyOf(shards.keySet())) {
            boolean resumes = request.cursors.containsKey(shard) || (firstOnConnection && !request.snapshot);
            if (!resumes || !sameInstruments) {
                finish(shard);
            }
        }
        instruments = request.instruments;
        this.shardCount = shardCount;
        unfinished.clear();
        for (int shard = 0; shard < shardCount; shard++) {
            ShardFeed feed = feed(shard);
            feed.lowestPosition = request.cursors.getOrDefault(shard, 0L) + 1;
            feed.replayThrough = feed.highestPosition;
            feed.snapshot = null;
        }
    }

    void onSnapshotPart(SnapshotPartDecoder part, long now) {
        int shard = part.shard();
        if (part.firstRaw() != 0) {
            finish(shard);
            feed(shard).snapshot =
                    new SnapshotParts(history, evidence.snapshotCount.incrementAndGet(), part.position());
        }
        ShardFeed feed = feed(shard);
        SnapshotParts snapshot = feed.snapshot;
        if (snapshot == null || snapshot.position != part.position()) {
            evidence.findings.report(
                    Promise.ORDERED,
                    now,
                    "subscriber " + client + " got part of a snapshot of shard " + shard + " without its first part");
            return;
        }
        snapshot.add(part);
        if (part.lastRaw() != 0) {
            snapshot.finish();
            evidence.watermarks.add(new Watermark(
                    shard, shardCount, snapshot.position, instruments, snapshot.sequences, true, snapshot.number, now));
            feed.sequences.putAll(snapshot.sequences);
            feed.restAreZero = true;
            feed.snapshot = null;
            onHeartbeat(shard, snapshot.position, now);
        }
    }

    void onSnapshotStatuses(SnapshotStatusesDecoder statuses) {
        SnapshotParts snapshot = feed(statuses.shard()).snapshot;
        if (snapshot != null) {
            for (var each : statuses.instruments()) {
                evidence.onStatus(
                        each.instrument(), snapshot.position, MarketNews.Status.of(each.stateRaw(), each.phaseRaw()));
            }
        }
    }

    /** The part may be kept, so the caller must not reuse one that isn't the last. */
    void onUpdate(int shard, SeenUpdate part) {
        SeenUpdate update = part;
        SeenUpdate start = unfinished.remove(part.stamp.instrument);
        if (start != null && start.stamp.sameAs(part.stamp)) {
            start.append(part);
            update = start;
        } else if (start != null) {
            fault(start, "its last part never came");
        }
        if (part.last) {
            follow(feed(shard), update);
            history.update(update);
        } else {
            unfinished.put(part.stamp.instrument, update);
        }
    }

    void onStatus(SeenStatus status, long now) {
        int shard = Sharding.shardOf(status.instrument(), shardCount);
        ShardFeed feed = feed(shard);
        SeenStatus first = evidence.statusChanges.putIfAbsent(
                new SeenStatus.Place(shard, status.position(), status.epoch()), status);
        String seen = "subscriber " + client + " got " + status;
        if (first != null && !first.equals(status)) {
            evidence.findings.report(Promise.ORDERED, now, seen + ", and another got " + first);
        } else if (feed.snapshot != null || status.position() < feed.lowestPosition) {
            evidence.findings.report(Promise.ORDERED, now, seen + " out of order");
        }
        onHeartbeat(shard, status.position(), now);
    }

    void onHeartbeat(int shard, long position, long now) {
        ShardFeed feed = feed(shard);
        if (feed.snapshot == null) {
            feed.completeThrough = Math.max(feed.completeThrough, position);
            feed.highestPosition = Math.max(feed.highestPosition, position);
            feed.lowestPosition = Math.max(feed.lowestPosition, position + 1);
            lastSeenAt = now;
        }
    }

    void onLatestSequence(int instrument, long sequence, long now) {
        ShardFeed feed = feed(Sharding.shardOf(instrument, shardCount));
        long last = lastSequence(feed, instrument);
        boolean replaying = feed.lowestPosition <= feed.replayThrough;
        if (last != Watermark.UNKNOWN && (sequence > last || (sequence < last && !replaying))) {
            evidence.findings.report(
                    Promise.ORDERED,
                    now,
                    "a heartbeat told subscriber " + client + " that instrument " + instrument + " is at sequence "
                            + sequence + ", but its last update was " + last);
        }
        feed.sequences.put(instrument, Math.max(Math.max(last, sequence), 0));
    }

    /** Ends the subscription. Any later update starts afresh. */
    void finish() {
        List.copyOf(shards.keySet()).forEach(this::finish);
    }

    private void finish(int shard) {
        ShardFeed feed = shards.remove(shard);
        if (feed != null && (feed.restAreZero || !feed.sequences.isEmpty())) {
            evidence.watermarks.add(new Watermark(
                    shard,
                    shardCount,
                    feed.completeThrough,
                    instruments,
                    feed.sequences,
                    feed.restAreZero,
                    0,
                    lastSeenAt));
        }
    }

    private void follow(ShardFeed feed, SeenUpdate update) {
        Stamp stamp = update.stamp;
        long last = lastSequence(feed, stamp.instrument);
        if (feed.snapshot != null) {
            fault(update, "its shard's snapshot was unfinished");
        } else if (last != Watermark.UNKNOWN && stamp.sequence > last + 1) {
            fault(update, "the updates after sequence " + last + " had not arrived");
        } else if (stamp.sequence <= last && stamp.position > feed.replayThrough) {
            fault(update, "the instrument had already reached sequence " + last);
        } else if (stamp.position < feed.lowestPosition) {
            fault(update, "the shard's feed had already reached position " + feed.lowestPosition);
        }
        feed.sequences.put(stamp.instrument, Math.max(last, stamp.sequence));
        feed.lowestPosition = stamp.position;
        feed.highestPosition = Math.max(feed.highestPosition, stamp.position);
        feed.completeThrough = Math.max(feed.completeThrough, stamp.position - 1);
        lastSeenAt = update.seenAt;
    }

    private static long lastSequence(ShardFeed feed, int instrument) {
        return feed.sequences.getOrDefault(instrument, feed.restAreZero ? 0 : Watermark.UNKNOWN);
    }

    private void fault(SeenUpdate update, String fault) {
        evidence.findings.report(Promise.ORDERED, update, "came to subscriber " + client + ", but " + fault);
    }

    private ShardFeed feed(int shard) {
        return shards.computeIfAbsent(shard, (int unused) -> new ShardFeed());
    }
}
