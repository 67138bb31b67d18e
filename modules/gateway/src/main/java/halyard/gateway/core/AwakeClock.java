package halyard.gateway.core;

/**
 * Time that all but stands still while this gateway does. After a pause of its own, the gateway must read what has
 * piled up before it may call anyone silent or late.
 */
final class AwakeClock {
    private final long timeoutNs;
    private long lastTurnNs;
    private long nowNs;

    AwakeClock(long startNs, long timeoutNs) {
        this.lastTurnNs = startNs;
        this.timeoutNs = timeoutNs;
    }

    long nowNs() {
        return nowNs;
    }

    /** The loop's own time at the last turn, for promises to clients, whose wait no pause excuses. */
    long realNs() {
        return lastTurnNs;
    }

    long since(long thenNs) {
        return nowNs - thenNs;
    }

    /** The venue's takeover timeout, of which most others are multiples. */
    long timeoutNs() {
        return timeoutNs;
    }

    /** The longest that the loop may sleep. */
    long tickNs() {
        return timeoutNs / 8;
    }

    void onTurn(long loopNs) {
        nowNs += Math.min(loopNs - lastTurnNs, 2 * tickNs());
        lastTurnNs = loopNs;
    }
}
