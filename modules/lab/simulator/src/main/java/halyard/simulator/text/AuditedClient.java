package halyard.simulator.text;

/** A firm's program, which keeps all that it hears. */
interface AuditedClient {
    void start();

    /** From now on it breaks no connection, and doesn't start its reports afresh. */
    void calmDown();

    /** If it can, it asks another gateway for all its reports again. */
    default void replayElsewhere() {}

    /** Whether it is connected, and has all its answers. */
    boolean isSettled();

    /** Whether it has heard its session's last report on each shard. */
    boolean hasCaughtUp(TrueHistory history);

    /** Holds all that it has heard against the history. */
    void audit(TrueHistory history);
}
