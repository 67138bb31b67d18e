package halyard.gateway.session;

import halyard.gateway.base.Deadline;

/**
 * Sheds for a gateway whose own thread is full. Its queue is then in its clients' sockets, where no cancel can pass. So
 * a connection that has not been read to its end for long gets its new orders rejected until it has. A quiet one always has.
 * If even the rejects come too late, closing it is the only answer left.
 */
public final class SocketQueue {
    public static final String OVERRUN =
            "the client sends faster than the gateway can answer; bound what is unanswered";

    private static final long BURST_NS = 120_000_000;
    private static final long STANDING_LIMIT_NS = 5_000_000;
    /** It outlasts the pause that shed clients are given, or their return would count as a new burst. */
    private static final long CALM_NS = 500_000_000;

    /** Text is slow to read, so a batch of this many requests is a burst however long it takes. */
    private static final int TEXT_BATCH = 1024;

    private final int batch;
    private long requests;
    private long seenEmptyNs = Long.MIN_VALUE;
    private long filledSinceNs;
    private long standsUntilNs;
    /** On the busy clock. */
    private long owedSinceNs;

    public SocketQueue() {
        this(0);
    }

    private SocketQueue(int batch) {
        this.batch = batch;
    }

    /** Whether the socket was not found empty in the last turn, as of the latest request. */
    public boolean isFilled(long awakeNs) {
        return awakeNs > filledSinceNs;
    }

    /** Loads it into the cache. The result only keeps that load. */
    public long warm() {
        return seenEmptyNs + standsUntilNs;
    }

    /** Whether it has lately shed. */
    public boolean stands(long awakeNs) {
        return awakeNs < standsUntilNs;
    }

    /** For a new order that is being shed: whether what lies behind it may get no answer in time. */
    public boolean isOverrun(long busyNs) {
        return busyNs - owedSinceNs > Deadline.ANSWER_NS;
    }

    /** What is unread was sent after this time, or was asked for again by this gateway. */
    public void excuseUpTo(long busyNs) {
        owedSinceNs = Math.max(owedSinceNs, busyNs);
    }

    /** Reading waited for the client for this span. What was owed before it is still owed. */
    public void excusePause(long fromNs, long toNs) {
        excuseUpTo(Math.min(toNs, owedSinceNs + toNs - fromNs));
    }

    public static SocketQueue ofText() {
        return new SocketQueue(TEXT_BATCH);
    }

    /** For a port whose one clock counts long turns in full. */
    public boolean sheds(long emptyNs, long busyNs) {
        return sheds(emptyNs, busyNs, busyNs);
    }

    /**
     * Call it once for each request.
     *
     * @param emptyNs when the socket was last found empty; only its changes matter
     * @param awakeNs a clock that leaves out this gateway's pauses
     * @param busyNs one that does too, but counts long turns in full, as the client must
     */
    public boolean sheds(long emptyNs, long awakeNs, long busyNs) {
        if (emptyNs != seenEmptyNs) {
            seenEmptyNs = emptyNs;
            filledSinceNs = awakeNs;
            owedSinceNs = busyNs;
            requests = 0;
        }
        requests++;
        long waitNs = awakeNs - filledSinceNs;
        boolean sheds = stands(awakeNs) ? waitNs > STANDING_LIMIT_NS : waitNs > BURST_NS && requests > batch;
        standsUntilNs = sheds ? awakeNs + CALM_NS : standsUntilNs;
        return sheds;
    }
}
