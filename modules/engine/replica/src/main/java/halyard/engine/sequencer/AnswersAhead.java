package halyard.engine.sequencer;

/**
 * The matcher answers held attempts nearly in the order that they came, when they have left the cache. So each answer
 * loads what the next few will need, all at once. This decides nothing, and an attempt that is stale here does no harm.
 */
final class AnswersAhead {
    /** About what all gateways have credit for. */
    private static final int PLACES = 1 << 14;

    private final KnownIds ids;
    private final Attempt[] inOrder = new Attempt[PLACES];
    private final Attempt[] group = new Attempt[KnownIds.GROUP];
    private long heldCount;
    private long loadedUpTo;

    AnswersAhead(KnownIds ids) {
        this.ids = ids;
    }

    void onHeld(Attempt attempt) {
        attempt.heldNumber = heldCount++;
        inOrder[(int) attempt.heldNumber & (PLACES - 1)] = attempt;
    }

    void onAnswer(Attempt attempt) {
        if (attempt.heldNumber < loadedUpTo) {
            return;
        }
        int count = (int) Math.min(group.length, heldCount - attempt.heldNumber);
        for (int i = 0; i < count; i++) {
            group[i] = inOrder[(int) (attempt.heldNumber + i) & (PLACES - 1)];
        }
        loadedUpTo = attempt.heldNumber + count;
        ids.warmAgain(group, count);
    }
}
