package halyard.gateway.session;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Context;
import halyard.gateway.directory.DirectoryCopies;
import halyard.gateway.directory.FreshNames;
import halyard.gateway.feed.SessionFeed;
import halyard.gateway.orders.ShardOrders;
import halyard.gateway.queries.Queries;
import halyard.gateway.reports.HeldStarts;
import halyard.gateway.reports.ShardReports;
import halyard.orders.Sharding;

/** What a core's sessions are made of, and share. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record CoreParts(
        Context context,
        Shard[] shards,
        DirectoryCopies directory,
        FreshNames names,
        ByShard<Queries> queries,
        ByShard<ShardReports> reports,
        ByShard<ShardOrders> orders,
        HeldStarts heldStarts,
        SessionFeed.Source feed,

        Presence presence,
        Barriers barriers,
        SessionTicks ticks) {
    Shard shardOf(int instrument) {
        return shards[Sharding.shardOf(instrument, shards.length)];
    }
}
