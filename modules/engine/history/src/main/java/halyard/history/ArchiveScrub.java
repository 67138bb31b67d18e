package halyard.history;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Slowly checks the archive's files, and first any in which a reader met damage, or that a roll call misses. One that is bad or missing is written
 * anew, from what is left of it and the peers' blocks. The old one stays until the new one is verified.
 */
final class ArchiveScrub {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long MENDING_STEP_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long ROLL_CALL_NS = TimeUnit.SECONDS.toNanos(10);

    /** It spaces out the roll calls of a large archive. */
    private static final long ROLL_CALL_NS_A_FILE = TimeUnit.MILLISECONDS.toNanos(1);

    private final Storage storage;
    private final Stubs stubs;
    private final LogRepair repair;
    private final LogReader reader;
    private final Lane lane;
    private final Lane rollCall;
    private @Nullable Stub absent;
    private long rollCallDueNs;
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
        rollCall = new Lane(storage, "archive-roll-call", this::findAbsent, damage -> onRollCall()).onArchive();
        rollCallDueNs = storage.loop.nanoTime() + ROLL_CALL_NS;
    }

    boolean isFailing() {
        return failing;
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (lane.isBusy() || rollCall.isBusy()) {
            return Long.MAX_VALUE;
        }
        if (nowNs >= rollCallDueNs && !failing && stubs.from(0) != null) {
            rollCall.start();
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

    /** A pass of the checks takes days in a large archive, and a listing next to no time. */
    private void findAbsent() {
        long end = stubs.end();
        Set<String> names;
        try {
            names = new HashSet<>(storage.archive().list());
        } catch (UncheckedIOException e) {
            names = Set.of(); // The check that follows logs the cause.
        }
        Stub stub = stubs.from(0);
        while (stub != null && stub.start() < end && names.contains(stub.nameInArchive())) {
            stub = stubs.from(stub.end());
        }
        absent = stub != null && stub.start() < end ? stub : null;
    }

    private void onRollCall() {
        long nowNs = storage.loop.nanoTime();
        long files = stubs.archivedBytes() / storage.settings.segmentBytes();
        rollCallDueNs = nowNs + Math.max(ROLL_CALL_NS, files * ROLL_CALL_NS_A_FILE);
        if (absent != null) {
            scrubbed = check == null ? scrubbed : Math.min(scrubbed, check.stub.start());
            check = new ArchiveCheck(storage, absent, absent.nameInArchive());
            dueNs = nowNs;
        }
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
                rollCallDueNs = storage.loop.nanoTime();
            }
            failing = false;
            check = null;
            copy = null;
            repair.dismissIn(stub);
        }
    }
}
