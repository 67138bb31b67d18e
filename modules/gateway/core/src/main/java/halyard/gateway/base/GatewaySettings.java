package halyard.gateway.base;

/**
 * A gateway's limits.
 *
 * @param pendingAttempts unanswered attempts for each shard; a quarter is kept for cancels and reduces
 * @param credit attempts of each kind that a nearby replica may have taken and not released
 * @param replicaBacklogBytes unsent bytes towards a replica above which what needs no credit is rejected
 * @param recentBytes how much of each shard's latest history is kept, so that short catch-ups need no replica
 * @param streamBacklogBytes unsent bytes towards a client above which its streams wait for it
 * @param clientBacklogBytes unsent bytes at which a client is closed
 * @param totalBacklogBytes unsent bytes of all clients above which those that are behind are closed
 * @param sessions connections that have logged on
 * @param strangers connections that have not
 * @param queries outstanding queries for each shard; one session may have a sixteenth as many
 */
public record GatewaySettings(
        int pendingAttempts,
        int credit,
        int replicaBacklogBytes,
        int recentBytes,
        int streamBacklogBytes,
        int clientBacklogBytes,
        long totalBacklogBytes,
        int sessions,
        int strangers,
        int queries) {

    public static final GatewaySettings DEFAULT =
            new GatewaySettings(1 << 18, 2048, 4 << 20, 8 << 20, 1 << 20, 64 << 20, 512 << 20, 20_000, 4096, 16_384);

    /** Small enough that a simulation reaches the limits. */
    public static final GatewaySettings TINY =
            new GatewaySettings(256, 8, 32 << 10, 16 << 10, 8 << 10, 1 << 20, 8 << 20, 64, 16, 128);

    /** For links, files, and connections that have yet to show a key. */
    private static final int OTHER_DESCRIPTORS = 1024;

    private static final int HEAP_BYTES_A_SESSION = 12 << 10;

    /** For a process with this much heap and so many descriptors, whose cores follow {@code streams} shards in all. */
    public static GatewaySettings sizedFor(long heapBytes, long descriptors, int streams) {
        // A quarter more are kept for firms that have few.
        long sockets = (descriptors - Math.min(OTHER_DESCRIPTORS, descriptors / 4)) * 4 / 5;
        return new GatewaySettings(
                DEFAULT.pendingAttempts,
                DEFAULT.credit,
                DEFAULT.replicaBacklogBytes,
                (int) Math.min(DEFAULT.recentBytes, heapBytes / 4 / streams),
                DEFAULT.streamBacklogBytes,
                DEFAULT.clientBacklogBytes,
                DEFAULT.totalBacklogBytes,
                (int) Math.min(sockets, heapBytes / HEAP_BYTES_A_SESSION),
                DEFAULT.strangers,
                DEFAULT.queries);
    }

    /** A core that has missed more of a shard's entries is of no use to orders until it has read or skipped them. */
    public long smallGap() {
        return pendingAttempts / 4;
    }

    /** Reading more missed entries would cost a core's sessions more time than logging on again. */
    public long largeGap() {
        return 4L * pendingAttempts;
    }

    public GatewaySettings withCredit(int attempts) {
        return new GatewaySettings(
                pendingAttempts,
                attempts,
                replicaBacklogBytes,
                recentBytes,
                streamBacklogBytes,
                clientBacklogBytes,
                totalBacklogBytes,
                sessions,
                strangers,
                queries);
    }
}
