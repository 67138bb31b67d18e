package halyard.orders;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Counts out {@link Action#attemptTag}s. It starts at random, so that two senders of one ID give it different tags. */
public final class AttemptTags {
    /** A mass cancel's or a risk change's tag is below this. They are rare, so theirs can be too wide to collide. */
    public static final long WIDE_LIMIT = 1L << 62;

    private int last;

    public AttemptTags(long seed) {
        last = new SplittableRandom(seed).nextInt(Action.MAX_ATTEMPT_TAG);
    }

    public static long wide(RandomGenerator random) {
        return random.nextLong(1, WIDE_LIMIT);
    }

    public int next() {
        last = last == Action.MAX_ATTEMPT_TAG ? 1 : last + 1;
        return last;
    }
}
