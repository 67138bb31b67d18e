package halyard.gateway.reports;

import halyard.events.EventReader;
import halyard.gateway.base.Caller;

/** Knows which of a shard's reports answer a request that still waits. */
public interface AckListener {
    /** Sends a session its report of an action. */
    void tellAck(Caller session, EventReader event);

    /** A catch-up has sent this action's ack. */
    void onLateAck(EventReader event);
}
