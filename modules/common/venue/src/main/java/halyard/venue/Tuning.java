package halyard.venue;

import halyard.orders.Site;

/**
 * The few settings that depend on the machines.
 *
 * @param takeoverTimeoutMs the silence after which a primary counts as lost; other timeouts are multiples of it
 * @param spinMicros how long a busy sequencer or gateway in North or South polls after its last work before it sleeps. It
 *     takes about 0.15 ms off the median, and is off because it lengthens the tail where cores are shared. Set 50 where each
 *     such thread has a core; see journal/latency.md and journal/idle-cores.md
 * @param idMemoryMb the cap on each replica's memory for client IDs
 * @param journalSegmentMb the size of a journal file
 * @param warmUpSeconds the longest that a starting node rehearses, to have its code compiled before the first order
 * @param beatMicros the least time between a busy thread's turns, so that it sends fewer and fuller packets. It
 *     is off because each hop adds up to that much. Turn it on where packets bound the rate, as they did on 59 machines; see
 *     journal/machines.md
 * @param recentHistoryMb the cap on the events that each replica keeps outside its archive
 * @param geography which site is far from the other two
 */
public record Tuning(
        int takeoverTimeoutMs,
        int spinMicros,
        int idMemoryMb,
        int journalSegmentMb,
        int warmUpSeconds,
        int beatMicros,
        int recentHistoryMb,
        Geography geography) {
    public static final Tuning DEFAULT = new Tuning(120, 0, 1024, 32, 20);

    public Tuning(int takeoverTimeoutMs, int spinMicros, int idMemoryMb, int journalSegmentMb, int warmUpSeconds) {
        this(takeoverTimeoutMs, spinMicros, idMemoryMb, journalSegmentMb, warmUpSeconds, 0, 8192, Geography.DEFAULT);
    }

    /** The least time between a busy loop's turns. West is 70 ms from any ack, so it can afford to save its cores. */
    public long beatNs(Site site) {
        return Math.max(beatMicros * 1000L, geography.isFar(site) ? 1_000_000 : 0);
    }

    public long spinNs(Site site) {
        return geography.isFar(site) ? 0 : spinMicros * 1000L;
    }

    public Tuning withJournalSegmentMb(int mb) {
        return new Tuning(
                takeoverTimeoutMs, spinMicros, idMemoryMb, mb, warmUpSeconds, beatMicros, recentHistoryMb, geography);
    }

    public Tuning withGeography(Geography other) {
        return new Tuning(
                takeoverTimeoutMs,
                spinMicros,
                idMemoryMb,
                journalSegmentMb,
                warmUpSeconds,
                beatMicros,
                recentHistoryMb,
                other);
    }

    public long takeoverTimeoutNs() {
        return takeoverTimeoutMs * 1_000_000L;
    }
}
