package halyard.journal;

/**
 * Sizes, in bytes. All but the first are multiples of {@link Disk#BLOCK_SIZE}.
 *
 * @param maxBatch the longest batch; it must be the same on all replicas
 * @param memory the tail that is kept in memory, a power of two; whatever is not final must fit many times
 * @param maxTransfer the most that one read of the segments moves
 * @param segment the size of a file; a folder keeps the size that it was made with
 */
public record JournalSettings(int maxBatch, int memory, int maxTransfer, int segment) {
    static final int LONGEST_BATCH = 16 << 10;

    public static JournalSettings withSegmentMb(int segmentMb) {
        return new JournalSettings(LONGEST_BATCH, 32 << 20, 512 << 10, segmentMb << 20);
    }

    /** So small that a few hundred actions reach every limit. */
    public static JournalSettings tiny() {
        return new JournalSettings(512, 16 << 10, 8 << 10, 8 << 10);
    }

    /** The size of a node's commit log. */
    int commitLog() {
        return commitLogBeside(segment);
    }

    /** Each write waits for a sync, so a backlog goes much faster in long ones. */
    int longestSegmentWrite() {
        return Math.max(maxTransfer, memory / 8);
    }

    int longestLogWrite() {
        return commitLog() / 8;
    }

    /** The least size of the commit log beside a folder with such segments, whatever the settings have since become. */
    int commitLogBeside(long segmentSize) {
        return (int) Math.max(4L * maxTransfer, Math.min(segmentSize / 2, memory / 2));
    }
}
