package halyard.engine;

/** One session's attempts that wait to be sequenced. Its cancels may pass the rest, and nothing else is reordered. */
final class SessionQueue {
    final AttemptQueue cancels;
    final AttemptQueue others;
    boolean inUrgentLane;
    boolean inNormalLane;
    boolean awaitsDisk;
    long usedNs;

    SessionQueue(AttemptQueue.Unpacker unpacker) {
        cancels = new AttemptQueue(unpacker);
        others = new AttemptQueue(unpacker);
    }

    boolean isEmpty() {
        return cancels.isEmpty() && others.isEmpty();
    }

    /** The queue whose head goes next. */
    AttemptQueue front() {
        return cancels.isEmpty() ? others : cancels;
    }

    boolean isUrgent() {
        return !cancels.isEmpty()
                || (!others.isEmpty() && others.first().action.kind.isUrgent());
    }
}
