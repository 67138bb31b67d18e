package halyard.history;

import halyard.runtime.Worker;
import org.jspecify.annotations.Nullable;

/** A helper thread that has one task at a time. The thread is made on first use. */
final class Lane {
    /** Hears on the loop's thread that a task has ended, and of the damage that cut it short, if any. */
    interface Done {
        void onDone(@Nullable DamageException damage);
    }

    private static final long ARCHIVE_PATIENCE_NS = 500_000_000;

    private final Storage storage;
    private final String name;
    private final Runnable task;
    private final Done done;
    private final Runnable attempt = this::attempt;
    private final Runnable finish = this::finish;
    private final Runnable guardedAttempt;
    private @Nullable Worker worker;
    private @Nullable DamageException damage;
    private boolean busy;
    private boolean prompt;
    private long startedNs;

    Lane(Storage storage, String name, Runnable task, Done done) {
        this.storage = storage;
        this.name = name;
        this.task = task;
        this.done = done;
        this.guardedAttempt = () -> storage.runIfOpen(attempt);
    }

    /** Marks its tasks as short ones that an ack waits for. */
    Lane prompt() {
        prompt = true;
        return this;
    }

    /** Marks its tasks as ones that may wait for the archive. */
    Lane onArchive() {
        storage.archiveLanes.add(this);
        return this;
    }

    boolean isBusy() {
        return busy;
    }

    boolean isBusySince(long timeNs) {
        return busy && startedNs <= timeNs;
    }

    /** Whether its task has waited so long for the archive that a peer should be asked instead. */
    boolean isOverdue() {
        return busy && isBusySince(storage.loop.nanoTime() - ARCHIVE_PATIENCE_NS);
    }

    void start() {
        if (worker == null) {
            String fullName = "history-" + name;
            worker = prompt ? storage.loop.promptWorker(fullName) : storage.loop.worker(fullName);
        }
        busy = true;
        startedNs = storage.loop.nanoTime();
        damage = null;
        worker.run(guardedAttempt, finish);
    }

    private void attempt() {
        try {
            task.run();
        } catch (DamageException e) {
            damage = e;
        }
    }

    private void finish() {
        if (!storage.isClosed()) {
            busy = false;
            done.onDone(damage);
        }
    }
}
