package halyard.engine;

import halyard.engine.sequencer.SequencedIds;
import halyard.history.HistorySettings;
import halyard.journal.JournalSettings;
import halyard.venue.Tuning;

/**
 * A replica's sizes.
 *
 * @param maxInFlightBytes the most that may be sequenced and not yet matched; it must be the same on all replicas
 * @param maxWaiting the most attempts that the sequencer may hold, and the most that may wait to be looked up
 * @param latestIds how many IDs the sequencer itself remembers, a power of two
 * @param checkpointBytes the least journal between two checkpoints, and what is kept from before the last
 * @param maxKeptBytes the most journal that is kept for a peer that is away
 * @param chunkBytes the unit in which checkpoints, views and copies move
 * @param markEvery the positions between two comparisons of state; it must be the same on all replicas
 * @param reservedDiskBytes the free space below which a disk is nearly full, besides what closing its orders needs
 * @param maxOpenOrders the resting orders that its memory has room for
 * @param keepsIdsOnBackups whether a new primary starts with the latest IDs, which spares a storm after a takeover seconds of
 *     rejects. Those IDs decide duplicates, so nodes leave it off until 20,000 seeds and the audit pass. The seeds have it on.
 *     See journal/ids-across-a-takeover.md
 */
public record ReplicaSettings(
        JournalSettings journal,
        HistorySettings history,
        int maxInFlightBytes,
        int maxWaiting,
        int latestIds,
        long checkpointBytes,
        long maxKeptBytes,
        int chunkBytes,
        int markEvery,
        long reservedDiskBytes,
        long maxOpenOrders,
        boolean keepsIdsOnBackups) {

    /** Enough for all that may be in flight. */
    private static final int FEWEST_LATEST_IDS = 1 << 18;

    private static final int MOST_LATEST_IDS = 1 << 24;

    /** For a replica that no memory budget binds. An engine's replicas always have one. */
    public static ReplicaSettings of(Tuning tuning) {
        return of(tuning, (long) tuning.idMemoryMb() << 20, Integer.MAX_VALUE);
    }

    static ReplicaSettings of(Tuning tuning, long idBytes, long maxOpenOrders) {
        int latestIds = (int) Math.min(MOST_LATEST_IDS, Math.max(FEWEST_LATEST_IDS, Long.highestOneBit(idBytes / 256)));
        long historyBytes = idBytes - (long) latestIds * SequencedIds.BYTES_A_PLACE;
        return new ReplicaSettings(
                JournalSettings.withSegmentMb(tuning.journalSegmentMb()),
                HistorySettings.forMemory(Math.max(HistorySettings.MIN_MEMORY_BYTES, historyBytes))
                        .keepingRecent((long) tuning.recentHistoryMb() << 20),
                4 << 20,
                1 << 17,
                latestIds,
                (2L * tuning.journalSegmentMb()) << 20,
                512 << 20,
                128 << 10,
                1 << 14,
                2L << 30,
                maxOpenOrders,
                false);
    }

    public ReplicaSettings withMaxOpenOrders(long orders) {
        return with(history, orders);
    }

    public ReplicaSettings keepingRecent(long historyBytes) {
        return with(history.keepingRecent(historyBytes), maxOpenOrders);
    }

    private ReplicaSettings with(HistorySettings otherHistory, long orders) {
        return new ReplicaSettings(
                journal,
                otherHistory,
                maxInFlightBytes,
                maxWaiting,
                latestIds,
                checkpointBytes,
                maxKeptBytes,
                chunkBytes,
                markEvery,
                reservedDiskBytes,
                orders,
                keepsIdsOnBackups);
    }

    /** How many attempts are released to a gateway at a time. */
    int creditStep() {
        return Math.max(1, maxWaiting / 512);
    }

    /** With more journal than this left to match, a takeover might need over 2 seconds. */
    public long riskyLagBytes() {
        return 4L * maxInFlightBytes;
    }

    /** So small that a warm-up's actions reach checkpoints, lookups on disk, and backlogs that are compressed. */
    public static ReplicaSettings forWarmUp(Tuning tuning) {
        ReplicaSettings usual = of(tuning);
        JournalSettings journal = usual.journal;
        return new ReplicaSettings(
                new JournalSettings(journal.maxBatch(), 2 << 20, journal.maxTransfer(), journal.segment()),
                usual.history.withBatchBytes(128 << 10),
                256 << 10,
                usual.maxWaiting,
                1 << 14,
                384 << 10,
                usual.maxKeptBytes,
                usual.chunkBytes,
                usual.markEvery,
                usual.reservedDiskBytes,
                usual.maxOpenOrders,
                usual.keepsIdsOnBackups);
    }

    /** So small that a few hundred actions reach every limit. */
    public static ReplicaSettings tiny() {
        return new ReplicaSettings(
                JournalSettings.tiny(),
                HistorySettings.tiny(),
                3 << 10,
                64,
                512,
                4 << 10,
                16 << 10,
                256,
                16,
                1 << 20,
                Integer.MAX_VALUE,
                true);
    }
}
