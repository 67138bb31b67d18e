package halyard.gateway.reports;

import halyard.events.EventReader;

/** What a session's reports must know of the actions and mass cancels that its own connection has sent. */
public interface OwnRequests {
    /** Sends its client a report of an action, which may be the answer to one of them. */
    void onAck(int shard, EventReader event);

    /** Those that it sends to the shard from now on have later turns. */
    long nextTurn(int shard);

    boolean awaitsAnswers(int shard);
}
