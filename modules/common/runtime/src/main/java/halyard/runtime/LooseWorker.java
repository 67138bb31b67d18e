package halyard.runtime;

/** A {@link Worker} that is bound to no loop's thread. Any one thread at a time may use it. */
public interface LooseWorker extends Worker {
    /** Runs, on the calling thread, what follows each task that had ended when this call began. */
    void finishJobs();
}
