package halyard.gateway.reports;

import halyard.gateway.base.Context;
import halyard.gateway.directory.Instruments;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.queries.FreshRounds;
import halyard.gateway.queries.Queries;

/** One shard's streams of reports and feed updates, and what starts a reader in them. */
public final class ShardReports {
    public final int index;
    public final ShardRules rules;
    public final Queries queries;
    public final FreshRounds fresh;
    public final Streams streams;
    public final CursorCheck cursors;
    public final LatestSequences sequences;

    public ShardReports(Context context, Instruments instruments, ShardRules rules, Queries queries, Streams streams) {
        this.rules = rules;
        this.queries = queries;
        this.streams = streams;
        index = rules.index;
        fresh = new FreshRounds(queries);
        cursors = new CursorCheck(context.clock(), rules, queries, fresh, streams);
        sequences = new LatestSequences(context, instruments, queries);
    }

    public int era() {
        return rules.replicas.era();
    }

    public void start(long position, long historyOffset) {
        streams.start(position, historyOffset);
        sequences.start(position);
    }

    /** Returns how long it can wait for its next turn. */
    public long work() {
        sequences.work(streams.position());
        return Math.min(cursors.work(), streams.work());
    }
}
