package halyard.adapter.feed;

/** Where a node's books and logs get the whole public feed from. */
interface FeedSource {
    /** Comes in each turn, after the core's. */
    default void work() {}

    /** All of the shard's feed up to here has been passed on. */
    long position(int shard);

    /** How many of the shard's definitions it takes to know every instrument that has been passed on. */
    int definitions(int shard);

    boolean hasEnded();

    void close();
}
