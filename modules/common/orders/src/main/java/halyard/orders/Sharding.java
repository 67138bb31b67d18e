package halyard.orders;

/** The shard layout, which is fixed for a venue's life. */
public final class Sharding {
    private Sharding() {}

    public static int shardOf(int instrument, int shardCount) {
        return (instrument - 1) % shardCount;
    }
}
