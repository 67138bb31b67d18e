package halyard.gateway.binary;

/**
 * Sheds for a gateway whose own thread is full. Its queue is then in its clients' sockets, where no cancel can pass. So
 * a connection that has not been read to its end for long gets its new orders rejected until it has. A quiet one always has.
 */
final class SocketQueue {
    private static final long BURST_NS = 120_000_000;
    private static final long STANDING_LIMIT_NS = 5_000_000;
    private static final long CALM_NS = 100_000_000;

    private long seenEmptyNs = Long.MIN_VALUE;
    private long filledSinceNs;
    private long standsUntilNs;

    /**
     * @param emptyNs when the socket was last found empty; only its changes matter
     * @param awakeNs a clock that leaves out this gateway's pauses
     */
    boolean sheds(long emptyNs, long awakeNs) {
        if (emptyNs != seenEmptyNs) {
            seenEmptyNs = emptyNs;
            filledSinceNs = awakeNs;
        }
        boolean sheds = awakeNs - filledSinceNs > (awakeNs < standsUntilNs ? STANDING_LIMIT_NS : BURST_NS);
        standsUntilNs = sheds ? awakeNs + CALM_NS : standsUntilNs;
        return sheds;
    }
}
