package halyard.gateway.binary;

import halyard.gateway.core.session.LogonOrder;
import org.jspecify.annotations.Nullable;

/**
 * What a connection brings to a thread.
 *
 * @param serial its place in the {@link LogonOrder}
 * @param patienceNs how much longer it may wait for a starting gateway to hear which instruments there are
 * @param subscriber is set if it has logged on already
 */
record Arrival(long serial, long patienceNs, @Nullable Subscriber subscriber) {
    /** With the core's own 1.5 s for an answer, it must stay under the promised 2. */
    private static final long PATIENCE_NS = 350_000_000;

    static Arrival accepted() {
        return new Arrival(LogonOrder.nextSerial(), PATIENCE_NS, null);
    }

    static Arrival of(Subscriber subscriber) {
        return new Arrival(LogonOrder.nextSerial(), PATIENCE_NS, subscriber);
    }

    Arrival afterWaiting(long waitedNs) {
        return new Arrival(serial, patienceNs - waitedNs, subscriber);
    }
}
