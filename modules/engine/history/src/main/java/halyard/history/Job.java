package halyard.history;

/** Long work, done in steps on a helper thread. */
interface Job {
    /** Runs on the helper thread and writes at most about a chunk. Returns true when the job is complete. */
    boolean step();

    /** Runs on the loop's thread after the last step, or after one that met damage. */
    void end(boolean complete);
}
