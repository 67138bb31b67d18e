package halyard.gateway.reports;

/** What a session's reports must know of the actions and mass cancels that its own connection has sent. */
public interface OwnRequests {

    /** Those that it sends to the shard from now on have later turns. */
    long nextTurn(int shard);

    boolean awaitsAnswers(int shard);
}
