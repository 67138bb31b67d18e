package halyard.adapter.feed;

import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.feed.ShardFeed;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.FeedNotice;
import halyard.orders.InstrumentStatus;
import halyard.orders.Sharding;
import halyard.orders.StatusChange;
import java.util.List;

/** Takes the whole feed from the replicas, as one subscriber. */
final class ReplicaSource extends QuietClient implements FeedSource {
    private final GatewayCore core;
    private final List<ShardFeed> shards;
    private final Session session;
    private boolean hasEnded;

    ReplicaSource(GatewayCore core, List<ShardFeed> shards) {
        this.core = core;
        this.shards = shards;
        session = core.open(Login.PUBLIC, 0, List.of(), this);
        session.feed.subscribe(0, new int[0], List.of(), true);
    }

    @Override
    public long position(int shard) {
        return session.feed.position(shard);
    }

    @Override
    public int definitions(int shard) {
        return core.definitionsOf(shard).all().size();
    }

    @Override
    public boolean hasEnded() {
        return hasEnded;
    }

    @Override
    public void close() {
        session.close();
    }

    @Override
    public void onTick() {}

    @Override
    public void onSnapshot(ViewPart part) {
        shards.get(part.shard).onSnapshot(part, definitions(part.shard));
    }

    @Override
    public void onSnapshotStatuses(int shard, long position, List<InstrumentStatus> restricted) {
        shards.get(shard).onSnapshotStatuses(restricted);
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        shards.get(shardOf(update.instrument())).onUpdate(update);
    }

    @Override
    public void onFeedNotice(FeedNotice notice) {
        shards.get(shardOf(notice.instrument())).onNotice(notice);
    }

    @Override
    public void onStatusChange(StatusChange change) {
        shards.get(shardOf(change.instrument())).onStatusChange(change);
    }

    @Override
    public void onFeedHeartbeat(Sequences idle) {
        shards.get(shardOf(idle.instrument(0))).onIdle(idle);
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        hasEnded = true;
    }

    private int shardOf(int instrument) {
        return Sharding.shardOf(instrument, shards.size());
    }
}
