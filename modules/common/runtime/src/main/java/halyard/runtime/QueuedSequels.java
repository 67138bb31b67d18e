package halyard.runtime;

import java.util.ArrayDeque;

/** Makes any worker loose, in a runtime whose loops all run on one real thread. */
final class QueuedSequels implements LooseWorker {
    private final Worker worker;
    private final Runnable noteEnded;
    private final ArrayDeque<Runnable> sequels = new ArrayDeque<>();
    private int ended;

    QueuedSequels(Worker worker, Runnable onEnded) {
        this.worker = worker;
        noteEnded = () -> {
            ended++;
            onEnded.run();
        };
    }

    @Override
    public void run(Runnable task, Runnable then) {
        sequels.add(then);
        worker.run(task, noteEnded);
    }

    @Override
    public void finishJobs() {
        for (; ended > 0; ended--) {
            sequels.remove().run();
        }
    }
}
