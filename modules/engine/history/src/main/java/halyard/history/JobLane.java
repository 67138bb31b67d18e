package halyard.history;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one job at a time on a helper thread. It rests after each step, which leaves the disk to the journals. */
final class JobLane {
    private final Storage storage;
    private final long restNs;
    private final Supplier<@Nullable Job> source;
    private final Lane.Done afterJob;
    private final Lane lane;

    private @Nullable Job job;
    private boolean complete;
    private long resumeNs;

    /** The source gives null while no job is due. */
    JobLane(Storage storage, String name, long restNs, Supplier<@Nullable Job> source, Lane.Done afterJob) {
        this.storage = storage;
        this.restNs = restNs;
        this.source = source;
        this.afterJob = afterJob;
        lane = new Lane(storage, name, this::step, this::onStep);
    }

    /** Returns the next deadline. */
    long work(long nowNs, boolean isInHurry) {
        if (lane.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (job == null) {
            job = source.get();
        } else if (nowNs < resumeNs && !isInHurry) {
            return resumeNs;
        }
        if (job != null) {
            lane.start();
        }
        return Long.MAX_VALUE;
    }

    private void step() {
        complete = Objects.requireNonNull(job).step();
    }

    private void onStep(@Nullable DamageException damage) {
        if (damage == null && !complete) {
            resumeNs = storage.loop.nanoTime() + restNs;
            return;
        }
        Objects.requireNonNull(job).end(damage == null);
        job = null;
        afterJob.onDone(damage);
    }
}
