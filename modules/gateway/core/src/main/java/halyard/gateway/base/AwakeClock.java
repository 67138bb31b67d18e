package halyard.gateway.base;

/**
 * Time that all but stands still while this gateway does. After a pause of its own, the gateway must read what has
 * piled up before it may call anyone silent or late.
 */
public final class AwakeClock {
    /** A client sits out a shorter pause, and still expects its answer in time. */
    private static final long LONGEST_COUNTED_PAUSE_NS = 400_000_000;

    /** A primary then takes this gateway's sessions for disconnected. */
    private static final long LONG_PAUSE_NS = 300_000_000;

    /** What has waited out a pause is read in the first few turns. */
    private static final long WAKING_NS = 20_000_000;

    private final long timeoutNs;
    private long lastTurnNs;
    private long nowNs;
    private long busyNs;
    private long upToDateNs;

    // The last long pause, on the loop's clock.
    private long pausedNs = Long.MIN_VALUE;
    private long wokeNs = Long.MIN_VALUE;
    private long pausedAtAwakeNs = Long.MIN_VALUE;

    public AwakeClock(long startNs, long timeoutNs) {
        this.lastTurnNs = startNs;
        this.timeoutNs = timeoutNs;
    }

    public long nowNs() {
        return nowNs;
    }

    /** Like {@link #nowNs}, but long turns and short pauses count in full. For promises to clients. */
    public long busyNs() {
        return busyNs;
    }

    /** A time of the loop's clock as {@link #busyNs} will show it. A pause that has just ended is counted already. */
    public long busyNsAt(long loopNs, long loopNowNs) {
        return busyNs + busyNsSinceTurn(loopNowNs) + (loopNs - loopNowNs);
    }

    /** When this turn began, on the loop's own clock. */
    public long turnNs() {
        return lastTurnNs;
    }

    public long since(long thenNs) {
        return nowNs - thenNs;
    }

    /** The venue's takeover timeout, of which most others are multiples. */
    public long timeoutNs() {
        return timeoutNs;
    }

    /** The longest that a loop with sessions may sleep. Twice as much still counts in full. */
    public long tickNs() {
        return timeoutNs / 8;
    }

    /** Whether news may have piled up unread: it is in a pause, or has just come out of one. */
    public boolean hasJustPaused(long loopNs) {
        return nowNs < upToDateNs || loopNs - lastTurnNs > timeoutNs;
    }

    /** Since when what is read now may have been waiting for a long pause to end, on the loop's clock. */
    public long unreadSinceNs(long loopNs) {
        if (loopNs - lastTurnNs > LONG_PAUSE_NS) {
            return lastTurnNs;
        }
        return lastTurnNs < wokeNs + WAKING_NS ? pausedNs : loopNs;
    }

    /** The length of the last long pause, or 0 unless that began after a time on this clock. */
    public long longPauseSince(long thenNs) {
        return pausedAtAwakeNs > thenNs ? wokeNs - pausedNs : 0;
    }

    public void onTurn(long loopNs) {
        if (loopNs - lastTurnNs > LONG_PAUSE_NS) {
            pausedNs = lastTurnNs;
            wokeNs = loopNs;
            pausedAtAwakeNs = nowNs;
        }
        if (loopNs - lastTurnNs > timeoutNs) {
            upToDateNs = nowNs + timeoutNs;
        }
        busyNs += busyNsSinceTurn(loopNs);
        nowNs += Math.min(loopNs - lastTurnNs, 2 * tickNs());
        lastTurnNs = loopNs;
    }

    private long busyNsSinceTurn(long loopNs) {
        return Math.min(Math.max(0, loopNs - lastTurnNs), Math.max(timeoutNs, LONGEST_COUNTED_PAUSE_NS));
    }
}
