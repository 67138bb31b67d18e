package halyard.engine.sequencer;

/**
 * Works out when an attempt would have arrived if nothing had held it up, so that time in socket buffers counts as
 * waiting. The two clocks needn't agree: the quickest trip so far is the measure, unless a round trip shows
 * that even that one was held up.
 */
final class TransitClock {
    /** The measure creeps up by this fraction of the time that passes, to follow drift and a longer route. */
    private static final int CREEP_SHIFT = 10;

    /** No sound trip between two sites takes this long, even if the other way took no time. */
    private static final long LONGEST_TRIP_NS = 200_000_000;

    private long quickest;
    private long quickestAtNs = -1;
    // What a trip of no time would measure at least, and when that was learned.
    private long least;
    private long leastAtNs = -1;

    /** Without this, the first attempt on a link, or the first for a long time, would be its own measure. */
    void measure(long sentNs, long nowNs) {
        unhinderedArrival(sentNs, nowNs);
    }

    /** This clock is ahead of the sender's by so much or more. */
    void bound(long aheadNs, long nowNs) {
        least = leastAtNs < 0 ? aheadNs : Math.max(aheadNs, least - ((nowNs - leastAtNs) >> CREEP_SHIFT));
        leastAtNs = nowNs;
    }

    /** The most that this clock showed at a time on the sender's, or {@link Long#MAX_VALUE}. */
    long mostAt(long senderNs) {
        long ownNs = senderNs + quickest;
        return quickestAtNs < 0 ? Long.MAX_VALUE : ownNs + (Math.abs(ownNs - quickestAtNs) >> CREEP_SHIFT);
    }

    long unhinderedArrival(long sentNs, long nowNs) {
        long arrivalNs = arrivalByQuickest(sentNs, nowNs);
        return leastAtNs < 0 ? arrivalNs : Math.min(arrivalNs, sentNs + least + LONGEST_TRIP_NS);
    }

    private long arrivalByQuickest(long sentNs, long nowNs) {
        long trip = nowNs - sentNs;
        long allowed = quickest + ((nowNs - quickestAtNs) >> CREEP_SHIFT);
        if (quickestAtNs < 0 || trip <= allowed) {
            quickest = trip;
            quickestAtNs = nowNs;
            return nowNs;
        }
        return sentNs + allowed;
    }
}
