package halyard.runtime;

/** A helper thread that runs tasks one at a time, in order. */
public interface Worker {
    /**
     * Runs {@code task} on the helper thread and then {@code then} on the loop's. Memory is handed over safely both
     * ways. A task may wait for the disk and for nothing else, because the simulator runs it in one step; a long job
     * is a chain of tasks. The caller bounds how many it queues.
     */
    void run(Runnable task, Runnable then);
}
