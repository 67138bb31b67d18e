package halyard.gateway.binary;

import org.jspecify.annotations.Nullable;

/**
 * What a connection brings to a thread.
 *
 * @param patienceNs how much longer it may wait for a starting gateway to hear which instruments there are
 * @param subscriber is set if it has logged on already
 */
record Arrival(long patienceNs, @Nullable Subscriber subscriber) {
    /** With the core's own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long PATIENCE_NS = 350_000_000;

    static Arrival accepted() {
        return new Arrival(PATIENCE_NS, null);
    }

    static Arrival of(Subscriber subscriber) {
        return new Arrival(PATIENCE_NS, subscriber);
    }

    Arrival afterWaiting(long waitedNs) {
        return new Arrival(patienceNs - waitedNs, subscriber);
    }
}
