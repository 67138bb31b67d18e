package halyard.gateway.session;

import halyard.orders.Sharding;
import java.util.Arrays;

/**
 * How far each shard had come when a logon was answered. What it had by then was sent before anything that follows the
 * answer. A later position proves nothing, since a request may be read after its client has moved on.
 */
public final class LogonPositions {
    public static final LogonPositions NONE = new LogonPositions(0);

    private final long[] byShard;

    private LogonPositions(long... byShard) {
        this.byShard = byShard;
    }

    /** They hold for one era, as a session does. */
    static LogonPositions of(Shard[] shards) {
        return new LogonPositions(
                Arrays.stream(shards).mapToLong(Shard::knownPosition).toArray());
    }

    long ofShardWith(int instrument) {
        return instrument <= 0 ? 0 : byShard[Sharding.shardOf(instrument, byShard.length)];
    }
}
