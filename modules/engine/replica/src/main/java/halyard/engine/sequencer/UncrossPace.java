package halyard.engine.sequencer;

/**
 * Lets an operator's uncrosses into the journal in rounds, so that other actions are matched between them. The sequencer doesn't know how
 * large the books are, so it sizes each round by the work that the last one made.
 */
final class UncrossPace {
    /** Steps and fills, which take a matcher about 30 ms. */
    static final int WORK_OF_A_ROUND = 1 << 15;

    private static final int FIRST_ROUND = 8;
    private static final int LARGEST_ROUND = 128;

    private int size = FIRST_ROUND;
    private int unmatched;
    private long workBefore;

    boolean hasRoom() {
        return unmatched < size;
    }

    void onJournaled() {
        unmatched++;
    }

    /** See {@link halyard.engine.Progress#venueWork}. */
    void onAllMatched(long venueWork) {
        long fitting = (long) unmatched * WORK_OF_A_ROUND / Math.max(1, venueWork - workBefore);
        // A round that wasn't full has ended its command, and says nothing of the next one's books.
        size = hasRoom() ? FIRST_ROUND : (int) Math.max(1, Math.min(fitting, Math.min(2L * size, LARGEST_ROUND)));
        unmatched = 0;
        workBefore = venueWork;
    }
}
