package halyard.runtime;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Worker} on its own thread. Jobs form one chain: the loop adds at its tail, the thread walks along it, and
 * the loop follows behind to finish and reuse them. So it takes no lock, and allocates only when the chain grows.
 */
final class ThreadWorker implements LooseWorker {
    @SuppressWarnings("UnnecessaryLambda") // It fills the fields of a spare job.
    private static final Runnable NOTHING = () -> {};

    private static final class Job {
        Runnable task = NOTHING;
        Runnable then = NOTHING;
        volatile @Nullable Job next;
    }

    private final NettyLoop loop;

    private final Runnable onEnded;
    private final Thread thread;
    private final ArrayDeque<Job> spare = new ArrayDeque<>();
    private Job lastQueued = new Job();
    private Job lastFinished = lastQueued;
    private volatile Job lastRun = lastQueued;
    private volatile boolean asleep;

    ThreadWorker(NettyLoop loop, String name, Runnable onEnded) {
        this.loop = loop;
        this.onEnded = onEnded;

        thread = new Thread(this::serve, name);
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    @Override
    public void run(Runnable task, Runnable then) {
        Job job = spare.isEmpty() ? new Job() : spare.pop();
        job.task = task;
        job.then = then;
        lastQueued.next = job;
        lastQueued = job;
        if (asleep) {
            LockSupport.unpark(thread);
        }
    }

    @Override
    public void finishJobs() {
        Job end = lastRun;
        while (lastFinished != end && loop.isRunning()) {
            Job previous = lastFinished;
            lastFinished = Objects.requireNonNull(previous.next);
            previous.next = null;
            spare.push(previous);
            Runnable then = lastFinished.then;
            lastFinished.task = NOTHING;
            lastFinished.then = NOTHING;
            then.run();
        }
    }

    /** Once the loop has stopped, waits for the running task. An interrupt would close the files that it uses. */
    void awaitEnd() {
        LockSupport.unpark(thread);
        Threads.join(thread);
    }

    boolean isCurrentThread() {
        return Thread.currentThread() == thread;
    }

    private void serve() {
        CorePlan.joinShared();
        try {
            for (Job job = awaitAfter(lastRun); job != null; job = awaitAfter(job)) {
                job.task.run();
                lastRun = job;
                onEnded.run();
            }
        } catch (Throwable failure) {
            loop.fail(failure);
        }
    }

    private @Nullable Job awaitAfter(Job job) {

        while (loop.isRunning()) {
            Job next = job.next;
            if (next != null) {
                return next;
            }
            asleep = true;
            if (job.next == null) {
                LockSupport.park(this);
            }
            asleep = false;
        }
        return null;
    }
}
