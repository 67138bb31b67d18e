package halyard.gateway.core.streams;

import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.orders.Sharding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A session's public feed: a reader on each shard, perhaps after a snapshot. */
public final class Subscription {
    private static final int TICKS_PER_HEARTBEAT = 10;

    public final long request;

    private final Shard[] shards;
    private final Reader[] readers;
    private int ticks;

    public Subscription(
            Session session, long request, Shard[] shards, int[] instruments, List<Cursor> cursors, boolean snapshot) {
        this.request = request;
        this.shards = shards;
        readers = new Reader[shards.length];
        var snapshots = new ArrayList<SnapshotView>();
        for (Shard shard : shards) {
            int[] chosen = Arrays.stream(instruments)
                    .filter(instrument -> Sharding.shardOf(instrument, shards.length) == shard.index)
                    .distinct()
                    .toArray();
            Cursor cursor = Cursor.find(cursors, shard.index);
            Reader reader = Reader.ofFeed(session, shard.index, instruments.length == 0 ? null : chosen, cursor);
            readers[shard.index] = reader;
            if (snapshot && cursor == null) {
                var view = new SnapshotView(shard, reader, snapshots);
                snapshots.add(view);
                view.start();
            } else {
                shard.cursors.admit(reader, cursor);
            }
        }
    }

    public long position(int shard) {
        return shards[shard].streams.positionOf(readers[shard]);
    }

    public void tick() {
        if (++ticks % TICKS_PER_HEARTBEAT == 0) {
            for (Shard shard : shards) {
                if (shard.streams.isLevel(readers[shard.index])) {
                    shard.sequences.sendIdle(readers[shard.index]);
                }
            }
        }
    }

    public void end() {
        for (Shard shard : shards) {
            shard.streams.remove(readers[shard.index]);
        }
    }
}
