package halyard.engine;

import halyard.history.HistorySettings;
import halyard.journal.JournalSettings;
import halyard.venue.Tuning;

/**
 * A replica's sizes.
 *
 * @param maxInFlightBytes the most that may be sequenced and not yet matched; it must be the same on all replicas
 * @param maxWaiting the most attempts that may wait to be sequenced, and the most repeats that may wait
 * @param checkpointBytes the least journal between two checkpoints, and what is kept from before the last
 * @param maxKeptBytes the most journal that is kept for a peer that is away
 * @param chunkBytes the unit in which checkpoints, views and copies move
 * @param markEvery the positions between two comparisons of state; it must be the same on all replicas
 * @param reservedDiskBytes the free space below which a disk is nearly full, besides what closing its orders needs
 * @param maxOpenOrders the resting orders that its memory has room for
 */
public record ReplicaSettings(
        JournalSettings journal,
        HistorySettings history,
        int maxInFlightBytes,
        int maxWaiting,
        long checkpointBytes,
        long maxKeptBytes,
        int chunkBytes,
        int markEvery,
        long reservedDiskBytes,
        long maxOpenOrders) {

    /** For a replica that no memory budget binds. An engine's replicas always have one. */
    public static ReplicaSettings of(Tuning tuning) {
        return of(tuning, (long) tuning.idMemoryMb() << 20, Integer.MAX_VALUE);
    }

    static ReplicaSettings of(Tuning tuning, long idBytes, long maxOpenOrders) {
        return new ReplicaSettings(
                JournalSettings.withSegmentMb(tuning.journalSegmentMb()),
                HistorySettings.forMemory(idBytes),
                4 << 20,
                1 << 17,
                (2L * tuning.journalSegmentMb()) << 20,
                512 << 20,
                128 << 10,
                1 << 14,
                2L << 30,
                maxOpenOrders);
    }

    public ReplicaSettings withMaxOpenOrders(long orders) {
        return new ReplicaSettings(
                journal,
                history,
                maxInFlightBytes,
                maxWaiting,
                checkpointBytes,
                maxKeptBytes,
                chunkBytes,
                markEvery,
                reservedDiskBytes,
                orders);
    }

    /** With more journal than this left to match, a takeover might need over 2 seconds. */
    public long riskyLagBytes() {
        return 4L * maxInFlightBytes;
    }

    /** So small that a few hundred actions reach every limit. */
    public static ReplicaSettings tiny() {
        return new ReplicaSettings(
                JournalSettings.tiny(),
                HistorySettings.tiny(),
                3 << 10,
                64,
                4 << 10,
                16 << 10,
                256,
                16,
                1 << 20,
                Integer.MAX_VALUE);
    }
}
