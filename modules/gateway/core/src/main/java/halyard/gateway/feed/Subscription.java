package halyard.gateway.feed;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Position;
import halyard.gateway.reports.Cursor;
import halyard.gateway.reports.HeldStarts;
import halyard.gateway.reports.ShardReports;
import halyard.gateway.uplink.Replicas;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A session's public feed. */
final class Subscription implements HeldStarts.Hold {
    private static final int TICKS_PER_HEARTBEAT = 10;

    private final long request;
    private final Subscriber subscriber;
    private final Caller caller;
    private final ByShard<ShardReports> shards;
    private final ShardSubscription.Whole whole;
    private final HeldStarts heldStarts;
    private final FeedRounds rounds;

    private final Int2ObjectHashMap<ShardSubscription> byShard = new Int2ObjectHashMap<>();
    private final List<ShardSubscription> parts = new ArrayList<>();
    /** What starts each shard, once the client has been told that it is subscribed. */
    private final List<Runnable> heldBack = new ArrayList<>();

    /** Those with some of its instruments that have yet to give a position to start from. */
    private final List<ShardReports> unplacedShards = new ArrayList<>(0);

    private int ticks;
    private boolean hasEnded;

    Subscription(
            ByShard<ShardReports> shards,
            HeldStarts heldStarts,
            FeedRounds rounds,
            Subscriber subscriber,
            long request) {
        this.shards = shards;
        this.heldStarts = heldStarts;
        this.rounds = rounds;
        this.subscriber = subscriber;
        this.request = request;
        caller = subscriber.caller();
        whole = new ShardSubscription.Whole(
                subscriber, rounds, new FeedRounds.Readers(shards.size()), new ArrayList<>(), this::refuseCursor);
        rounds.countSubscriptions(subscriber.isNodesOwn() ? 0 : 1);
    }

    void start(int[] instruments, List<Cursor> cursors, boolean snapshot) {
        for (ShardReports shard : shards) {
            int[] chosen = Arrays.stream(instruments)
                    .filter(instrument -> Sharding.shardOf(instrument, shards.size()) == shard.index)
                    .distinct()
                    .toArray();
            ShardSubscription part = add(shard, instruments.length == 0 ? null : chosen);
            Cursor cursor = Cursor.find(cursors, shard.index);
            if (cursor != null) {
                heldBack.add(() -> part.startAfter(cursor));
            } else if (snapshot) {
                heldBack.add(part::startWithSnapshot);
            } else {
                heldBack.add(part::startFromNow);
                part.findNow(() -> onPlaced(shard));
                if (instruments.length == 0 || chosen.length > 0) {
                    unplacedShards.add(shard);
                }
            }
        }
        if (unplacedShards.isEmpty()) {
            endHold();
        } else {
            heldStarts.add(this);
        }
    }

    void startWithOnlyTrades(Cursor cursor) {
        add(shards.get(cursor.shard()), null).startWithOnlyTrades(cursor);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    long position(int shard) {
        ShardSubscription part = byShard.get(shard);
        return part == null ? Position.NONE : part.position();
    }

    void tick() {
        parts.forEach(ShardSubscription::moveToLogIfPossible);
        if (++ticks % TICKS_PER_HEARTBEAT == 0) {
            parts.forEach(ShardSubscription::sendIdle);
        }
    }

    void end() {
        if (!hasEnded) {
            hasEnded = true;
            answer();
            parts.forEach(ShardSubscription::end);
            rounds.countSubscriptions(subscriber.isNodesOwn() ? 0 : -1);
        }
    }

    @Override
    public void onPatienceEnded() {
        if (subscriber.client().startsLate()) {
            endHold();
        }
    }

    @Override
    public void onLimit() {
        if (!heldBack.isEmpty()
                && !unplacedShards.isEmpty()
                && subscriber.client().retriesSubscriptions()) {
            Replicas absent = unplacedShards.get(0).rules.replicas;
            heldBack.clear();
            end();
            caller.reject(
                    request, absent.primary() == null ? absent.absenceCause() : RejectCause.OVERLOAD, absent.trySite());
        }
    }

    private void refuseCursor(String reason) {
        end();
        caller.invalid(request, reason + "; subscribe without it, for a snapshot");
    }

    private void onPlaced(ShardReports shard) {
        if (unplacedShards.remove(shard) && unplacedShards.isEmpty()) {
            heldStarts.soon(this::endHold);
        }
    }

    private void endHold() {
        List<Runnable> starts = List.copyOf(heldBack);
        answer();
        if (caller.isOpen()) {
            starts.forEach(Runnable::run);
        }
    }

    private void answer() {
        boolean isOwed = !heldBack.isEmpty() && caller.isOpen();
        heldBack.clear();
        if (isOwed) {
            subscriber.client().onSubscribed(request);
        }
    }

    private ShardSubscription add(ShardReports shard, int @Nullable [] instruments) {
        var part = new ShardSubscription(whole, shard, instruments);
        byShard.put(shard.index, part);
        parts.add(part);
        return part;
    }
}
