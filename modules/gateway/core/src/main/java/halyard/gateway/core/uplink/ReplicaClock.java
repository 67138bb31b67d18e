package halyard.gateway.core.uplink;

/**
 * Bounds on a replica's time of day, which rest only on the two monotonic clocks. They outlast a link, since what the
 * replica has stamped does.
 */
final class ReplicaClock {
    private boolean isKnown;
    /** How far its monotonic clock was ahead of the loop's at {@link #readNs}, at least. */
    private long leastAheadNs;

    private long readNs;
    /** The quickest status was on its way for less than this. */
    private long roundTripNs;
    /** Its time of day less its monotonic clock. It changes when the clock is set. */
    private long originMicros;

    /** Call it before a link's first status. The replica may have restarted, with another monotonic clock. */
    void onLinked(long handshakeNs) {
        isKnown = false;
        roundTripNs = handshakeNs;
    }

    /** A status that was held up loosens nothing. */
    void onStatus(long clockNs, long timeMicros, long nowNs) {
        leastAheadNs = isKnown ? Math.max(leastAheadNsAt(nowNs), clockNs - nowNs) : clockNs - nowNs;
        readNs = nowNs;
        originMicros = timeMicros - Math.floorDiv(clockNs, 1000);
        isKnown = true;
    }

    /** Returns a moment's time of day, unless this clock can't have been so far then. If so, the least that it showed. */
    long limit(long micros, long loopNs) {
        long leastMicros = originMicros + Math.floorDiv(loopNs + leastAheadNsAt(loopNs), 1000);
        long doubtNs = roundTripNs + 2 * driftNs(loopNs);
        return isKnown && micros > leastMicros + doubtNs / 1000 ? leastMicros : micros;
    }

    private long leastAheadNsAt(long loopNs) {
        return leastAheadNs - driftNs(loopNs);
    }

    private long driftNs(long loopNs) {
        return Math.abs(loopNs - readNs) / ReplicaLink.DRIFT_PARTS;
    }
}
