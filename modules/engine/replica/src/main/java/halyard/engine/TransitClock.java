package halyard.engine;

/**
 * Works out when an attempt would have arrived if nothing had held it up, so that time in socket buffers counts as
 * waiting. The two clocks needn't agree: the quickest trip so far is the measure.
 */
final class TransitClock {
    /** The measure creeps up by this fraction of the time that passes, to follow drift and a longer route. */
    private static final int CREEP_SHIFT = 10;

    private long quickest;
    private long quickestAtNs = -1;

    /** Without this, the first attempt on a link, or the first for a long time, would be its own measure. */
    void measure(long sentNs, long nowNs) {
        unhinderedArrival(sentNs, nowNs);
    }

    long unhinderedArrival(long sentNs, long nowNs) {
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
