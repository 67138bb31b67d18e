package halyard.engine;

import java.util.ArrayDeque;

/** A bounded supply of attempts that have to wait. */
final class AttemptPool {
    private final ArrayDeque<Attempt> spare = new ArrayDeque<>();
    private final int capacity;
    private int inUse;

    AttemptPool(int capacity) {
        this.capacity = capacity;
    }

    /** The last quarter is kept for cancels and reduces. */
    boolean hasRoomFor(Attempt attempt) {
        return inUse < (attempt.action.kind.isUrgent() ? capacity : capacity - capacity / 4);
    }

    Attempt copyOf(Attempt original) {
        inUse++;
        Attempt copy = spare.isEmpty() ? new Attempt(original.replies) : spare.removeLast();
        copy.action.set(original.action);
        copy.replies = original.replies;
        copy.number = original.number;
        copy.resubmission = original.resubmission;
        copy.arrivedNs = original.arrivedNs;
        copy.lifeNs = original.lifeNs;
        return copy;
    }

    void release(Attempt attempt) {
        inUse--;
        spare.addLast(attempt);
    }
}
