package halyard.history;

import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Slowly checks the archive's files, and first any in which a reader met damage. One that is bad or missing is written
 * anew, from what is left of it and the peers' blocks. The old one stays until the new one is verified.
 */
final class ArchiveScrub {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MENDING_STEP_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Storage storage;
    private final Stubs stubs;
    private final LogRepair repair;
    private final LogReader reader;
    private final Lane lane;
    private @Nullable ArchiveCheck check;
    private @Nullable ArchiveCopy copy;
    private @Nullable UncheckedIOException failure;
    private boolean complete;
    private volatile boolean failing;
    private long scrubbed;
    private long dueNs;
    private long stalledAtRepairs = -1;

    ArchiveScrub(Storage storage, Segments segments, LogRepair repair) {
        this.storage = storage;
        this.repair = repair;
        stubs = segments.stubs;
        reader = LogReader.withArchive(storage, segments, storage.settings.chunkBytes());
        lane = new Lane(storage, "archive-scrub", this::step, this::onStep).onArchive();
    }

    boolean isFailing() {
        return failing;
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (lane.isBusy()) {
            return Long.MAX_VALUE;
        }
        Stub suspect = repair.damagedOffset() < 0 ? null : stubs.at(repair.damagedOffset());
        if (suspect != null && copy == null && (check == null || !check.stub.equals(suspect))) {
            check = new ArchiveCheck(storage, suspect, suspect.nameInArchive());
            dueNs = Math.min(dueNs, nowNs + STEP_NS);
        }
        boolean unblocked = stalledAtRepairs >= 0 && stalledAtRepairs != repair.repairs();
        if (nowNs < dueNs && !unblocked) {
            return dueNs;
        }
        Stub next = check != null ? check.stub : stubs.from(scrubbed);
        if (next == null) {
            scrubbed = 0;
            dueNs = nowNs + storage.settings.scrubRestNs();
            return dueNs;
        }
        if (check == null) {
            check = new ArchiveCheck(storage, next, next.nameInArchive());
            scrubbed = next.end();
        }
        stalledAtRepairs = -1;
        dueNs = nowNs + (copy == null && suspect == null ? STEP_NS : MENDING_STEP_NS);
        lane.start();
        return dueNs;
    }

    private void step() {
        complete = false;
        failure = null;
        try {
            int bytes = storage.settings.chunkBytes();
            complete = copy == null ? Objects.requireNonNull(check).step(bytes) : copy.step(bytes) != null;
        } catch (UncheckedIOException e) {
            failure = e;
        }
    }

    private void onStep(@Nullable DamageException damage) {
        Stub stub = Objects.requireNonNull(check).stub;
        if (damage != null) {
            stalledAtRepairs = repair.repairs();
            dueNs = storage.loop.nanoTime() + Archiver.RETRY_NS;
            repair.report(damage.offset);
        } else if (failure != null && copy == null) {
            if (!failing) {
                storage.loop.log("history: the archive is missing or damaged: " + failure.getMessage());
            }
            failing = true;
            copy = new ArchiveCopy(storage, reader, stub.start(), stub.end());
        } else if (failure != null) {
            // The archive may only have been away, so look again before fetching anything.
            check = new ArchiveCheck(storage, stub, stub.nameInArchive());
            copy = null;
            dueNs = storage.loop.nanoTime() + Archiver.RETRY_NS;
        } else if (complete) {
            if (failing) {
                storage.loop.log("history: " + stub.nameInArchive() + " is whole in the archive again");
            }
            failing = false;
            check = null;
            copy = null;
            repair.dismissIn(stub);
        }
    }
}
