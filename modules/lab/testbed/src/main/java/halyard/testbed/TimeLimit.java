package halyard.testbed;

import halyard.admin.ClusterException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A limit that holds whatever the work is stuck in. */
final class TimeLimit {
    private static final int SPARE_SECONDS = 240;
    private static final double SLOWEST_CHECKED_PER_SECOND = 200_000;

    private TimeLimit() {}

    /** Ample for load of about that length, and for its check. */
    static Duration forLoad(int rate, double seconds) {
        return Duration.ofSeconds(SPARE_SECONDS + (long) (seconds * (2 + rate / SLOWEST_CHECKED_PER_SECOND)));
    }

    /** Work that overruns is left on a daemon thread, so the caller should clean up and exit. */
    static <T> T within(Duration limit, Callable<T> work) {
        FutureTask<T> task = new FutureTask<>(work);
        Thread thread = new Thread(task, "limited");
        thread.setDaemon(true);
        thread.start();
        try {
            return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
            task.cancel(true);
            throw new ClusterException("not done within the time limit of " + limit.toSeconds() + " s");
        } catch (ExecutionException e) {
            throw new CompletionException(e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ClusterException("interrupted");
        }
    }
}
