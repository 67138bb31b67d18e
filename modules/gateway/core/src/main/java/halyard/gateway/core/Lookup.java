package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.orders.RejectCause;

/** Hears what a client ID was first used for. One call comes, within 1.5 s. It must not call back into the session. */
public interface Lookup {
    /** The event is valid only during the call. */
    void onFound(EventReader event);

    void onMissing();

    void onFailed(RejectCause cause);
}
