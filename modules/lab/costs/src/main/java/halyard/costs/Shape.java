package halyard.costs;

/**
 * A venue and its load.
 *
 * @param rate actions in a simulated second
 * @param batch actions that are sent at once, over both gateways
 */
record Shape(int shards, int instruments, int sessions, int rate, int batch) {
    /** The default venue at its peak. A gateway's turn has links to every shard to look after. */
    static final Shape GATEWAYS = new Shape(4, 2400, 1024, 400_000, 200);

    /** Its hot shard alone, since the engine's costs are those of the busiest threads. */
    static final Shape ENGINE = new Shape(1, 600, 48, 200_000, 64);
}
