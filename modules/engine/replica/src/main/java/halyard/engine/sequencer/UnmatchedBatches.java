package halyard.engine.sequencer;

import org.agrona.collections.LongArrayQueue;

/** On the primary: the batches on their way to being final and then matched, and how many attempts they hold. */
final class UnmatchedBatches {
    // A batch is its end, the attempts up to there, and then the next ID's number or the time when it was sealed.
    private final LongArrayQueue unmatched = new LongArrayQueue();
    private final LongArrayQueue notFinal = new LongArrayQueue();
    private final LongArrayQueue sealedNs = new LongArrayQueue();
    private long sealedAttempts;
    private long finalAttempts;
    private long matchedAttempts;
    private long firstUnmatchedId;

    void restart(long nextIdNumber) {
        unmatched.clear();
        notFinal.clear();
        sealedNs.clear();
        finalAttempts = sealedAttempts;
        matchedAttempts = sealedAttempts;
        firstUnmatchedId = nextIdNumber;
    }

    void add(long end, int attempts, long nextIdNumber, long nowNs) {
        sealedAttempts += attempts;
        unmatched.addLong(end);
        unmatched.addLong(sealedAttempts);
        unmatched.addLong(nextIdNumber);
        notFinal.addLong(end);
        notFinal.addLong(sealedAttempts);
        sealedNs.addLong(nowNs);
    }

    void advance(long finalOffset, long matchedOffset) {
        while (!notFinal.isEmpty() && notFinal.peekLong() <= finalOffset) {
            notFinal.pollLong();
            finalAttempts = notFinal.pollLong();
            sealedNs.pollLong();
        }
        while (!unmatched.isEmpty() && unmatched.peekLong() <= matchedOffset) {
            unmatched.pollLong();
            matchedAttempts = unmatched.pollLong();
            firstUnmatchedId = unmatched.pollLong();
        }
    }

    long firstUnmatchedId() {
        return firstUnmatchedId;
    }

    long attempts() {
        return sealedAttempts - matchedAttempts;
    }

    long attemptsNotFinal() {
        return sealedAttempts - finalAttempts;
    }

    /** How long the oldest batch that is not final has waited, or 0. */
    long finalityWaitNs(long nowNs) {
        return sealedNs.isEmpty() ? 0 : nowNs - sealedNs.peekLong();
    }
}
