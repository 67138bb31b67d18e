package halyard.orders;

import java.util.SplittableRandom;

/** Counts out {@link Action#attemptTag}s. It starts at random, so that two senders of one ID give it different tags. */
public final class AttemptTags {
    private int last;

    public AttemptTags(long seed) {
        last = new SplittableRandom(seed).nextInt(Action.MAX_ATTEMPT_TAG);
    }

    public int next() {
        last = last == Action.MAX_ATTEMPT_TAG ? 1 : last + 1;
        return last;
    }
}
