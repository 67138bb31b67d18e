package halyard.check;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.runtime.Loop;

/** What a client's caller did and heard. The wire shows neither, and a queue inside a client is still a queue. */
public interface CallerNotes {
    CallerNotes NONE = new CallerNotes() {};

    /** Those of the client that was given this loop, or {@link #NONE} if it isn't recorded. */
    static CallerNotes of(Loop clientLoop) {
        return clientLoop instanceof CallerNotes notes ? notes : NONE;
    }

    /**
     * The client has taken an action.
     *
     * @param newId whether no one has submitted its ID before
     * @param ageNs for a retry, how long ago the action was first wanted
     */
    default void onSubmitted(Action action, boolean newId, long ageNs) {}

    /** The caller has heard an ack, a reject, an invalid or, if {@code unknown}, that the action's fate is open. */
    default void onAnswered(int account, int instrument, ClientId id, boolean unknown) {}
}
