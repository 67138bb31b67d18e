package halyard.check;

import halyard.orders.Sharding;

/** Codes each stamp against earlier ones of its instrument and shard, in about a third of the bytes. */
final class StampDeltas {
    private static final int INSTRUMENT_SLOTS = 4096;
    private static final int SHARD_SLOTS = 64;

    private final long[] sequences = new long[INSTRUMENT_SLOTS];
    private final long[] positions = new long[SHARD_SLOTS];
    private final long[] times = new long[SHARD_SLOTS];
    private int shardCount = 1;

    /** Writer and reader must call this at the same point in a record. */
    void useShardCount(int count) {
        shardCount = Math.max(1, count);
    }

    void code(Coder coder, Stamp stamp) {
        stamp.instrument = coder.integer(stamp.instrument);
        int slot = stamp.instrument & (INSTRUMENT_SLOTS - 1);
        int shard = Sharding.shardOf(stamp.instrument, shardCount) & (SHARD_SLOTS - 1);
        stamp.sequence = sequences[slot] = coder.near(sequences[slot], stamp.sequence);
        stamp.position = positions[shard] = coder.near(positions[shard], stamp.position);
        stamp.timeMicros = times[shard] = coder.near(times[shard], stamp.timeMicros);
        stamp.epoch = coder.integer(stamp.epoch);
    }
}
