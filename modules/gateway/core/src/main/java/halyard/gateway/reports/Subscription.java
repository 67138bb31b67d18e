package halyard.gateway.reports;

import halyard.gateway.directory.Login;
import halyard.gateway.feed.FeedLog;
import halyard.gateway.feed.FeedRounds;
import halyard.gateway.feed.LogReader;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.gateway.uplink.Replicas;
import halyard.orders.RejectCause;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A session's public feed. */
public final class Subscription implements HeldStarts.Hold {
    private static final int TICKS_PER_HEARTBEAT = 10;

    public final long request;

    private final Session session;
    private final HeldStarts heldStarts;
    private final FeedRounds rounds;
    /** The node's own reading fills its logs, or must not trail them. */
    private final boolean isNodesOwn;

    private final Int2ObjectHashMap<ShardSubscription> byShard = new Int2ObjectHashMap<>();
    private final List<ShardSubscription> parts = new ArrayList<>();
    private final FeedRounds.Subscriber subscriber;
    private final List<SnapshotView> views = new ArrayList<>();
    /** What starts each shard, once the client has been told that it is subscribed. */
    private final List<Runnable> heldBack = new ArrayList<>();

    /** Those with some of its instruments that have yet to give a position to start from. */
    private final List<Shard> unplacedShards = new ArrayList<>(0);

    private int ticks;

    private Subscription(GatewayCore core, Session session, long request) {
        this.request = request;
        this.session = session;
        heldStarts = core.heldStarts;
        rounds = core.feeds;
        isNodesOwn = session.login.equals(Login.PUBLIC);
        subscriber = new FeedRounds.Subscriber(core.shards.length);
        rounds.countSubscriptions(isNodesOwn ? 0 : 1);
    }

    public static Subscription of(
            GatewayCore core,
            Session session,
            long request,
            int[] instruments,
            List<Cursor> cursors,
            boolean snapshot) {
        var whole = new Subscription(core, session, request);
        for (Shard shard : core.shards) {
            int[] chosen = Arrays.stream(instruments)
                    .filter(instrument -> Sharding.shardOf(instrument, core.shards.length) == shard.index)
                    .distinct()
                    .toArray();
            ShardSubscription part = whole.add(session, shard, instruments.length == 0 ? null : chosen);
            Cursor cursor = Cursor.find(cursors, shard.index);
            if (cursor != null) {
                whole.heldBack.add(() -> part.startAfter(cursor));
            } else if (snapshot) {
                whole.heldBack.add(part::startWithSnapshot);
            } else {
                whole.heldBack.add(part::startFromNow);
                part.findNow(() -> whole.onPlaced(shard));
                if (instruments.length == 0 || chosen.length > 0) {
                    whole.unplacedShards.add(shard);
                }
            }
        }
        if (whole.unplacedShards.isEmpty()) {
            whole.endHold();
        } else {
            core.heldStarts.add(whole);
        }
        return whole;
    }

    public static Subscription ofTrades(GatewayCore core, Session session, Cursor cursor) {
        var whole = new Subscription(core, session, 0);
        whole.add(session, core.shards[cursor.shard()], null).startWithOnlyTrades(cursor);
        return whole;
    }

    public long position(int shard) {
        ShardSubscription part = byShard.get(shard);
        return part == null ? Session.NO_POSITION : part.position();
    }

    public @Nullable Reader reader(int shard) {
        ShardSubscription part = byShard.get(shard);
        return part == null ? null : part.reader();
    }

    public void tick() {
        parts.forEach(ShardSubscription::moveToLogIfPossible);
        if (++ticks % TICKS_PER_HEARTBEAT == 0) {
            parts.forEach(ShardSubscription::sendIdle);
        }
    }

    public void end() {
        answer();
        parts.forEach(ShardSubscription::end);
        rounds.countSubscriptions(isNodesOwn ? 0 : -1);
    }

    @Nullable
    FeedLog logOf(Shard shard) {
        return isNodesOwn ? null : rounds.logOf(shard);
    }

    void serve(Shard shard, LogReader reader) {
        rounds.add(subscriber, shard.index, reader);
    }

    SnapshotView startView(Shard shard, Reader reader) {
        var view = new SnapshotView(shard, reader, views);
        views.add(view);
        view.start();
        return view;
    }

    @Override
    public void onPatienceEnded() {
        if (session.client.startsLate()) {
            endHold();
        }
    }

    @Override
    public void onLimit() {
        if (!heldBack.isEmpty() && !unplacedShards.isEmpty() && session.client.retriesSubscriptions()) {
            Replicas absent = unplacedShards.get(0).replicas;
            heldBack.clear();
            session.unsubscribe();
            session.reject(
                    request, absent.primary() == null ? absent.absenceCause() : RejectCause.OVERLOAD, absent.trySite());
        }
    }

    private void onPlaced(Shard shard) {
        if (unplacedShards.remove(shard) && unplacedShards.isEmpty()) {
            heldStarts.soon(this::endHold);
        }
    }

    private void endHold() {
        List<Runnable> starts = List.copyOf(heldBack);
        answer();
        if (session.isOpen()) {
            starts.forEach(Runnable::run);
        }
    }

    private void answer() {
        boolean isOwed = !heldBack.isEmpty() && session.isOpen();
        heldBack.clear();
        if (isOwed) {
            session.client.onSubscribed(request);
        }
    }

    private ShardSubscription add(Session session, Shard shard, int @Nullable [] instruments) {
        var part = new ShardSubscription(this, session, shard, instruments);
        byShard.put(shard.index, part);
        parts.add(part);
        return part;
    }
}
