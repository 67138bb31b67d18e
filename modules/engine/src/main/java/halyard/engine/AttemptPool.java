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

    boolean isExhausted() {
        return inUse == capacity;
    }

    Attempt copyOf(Attempt original) {
        inUse++;
        Attempt copy = spare.isEmpty() ? new Attempt(original.replies) : spare.removeLast();
        copy.action.set(original.action);
        copy.replies = original.replies;
        copy.number = original.number;
        copy.resubmission = original.resubmission;
        copy.arrivedNs = original.arrivedNs;
        return copy;
    }

    void release(Attempt attempt) {
        inUse--;
        spare.addLast(attempt);
    }
}
