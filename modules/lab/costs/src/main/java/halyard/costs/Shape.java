package halyard.costs;

/** A venue and its load. */
enum Shape {
    /** The default venue at its peak. A gateway's turn has links to every shard to look after. */
    GATEWAYS(4, 2400, 1024, 400_000, 200),

    /** Its hot shard alone, since the engine's costs are those of the busiest threads. */
    ENGINE(1, 600, 48, 200_000, 64);

    final int shards;
    final int instruments;
    final int sessions;

    /** Actions in a simulated second. */
    final int rate;

    /** Actions that are sent at once, over both gateways. */
    final int batch;

    Shape(int shards, int instruments, int sessions, int rate, int batch) {
        this.shards = shards;
        this.instruments = instruments;
        this.sessions = sessions;
        this.rate = rate;
        this.batch = batch;
    }
}
