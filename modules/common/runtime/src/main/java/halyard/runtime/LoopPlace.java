package halyard.runtime;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Chooses the cores of one loop's thread, on a machine that the whole venue shares. There Linux often wakes a thread behind a
 * sequencer while other cores idle, and the venue's sixty idle loops wake together. See journal/idle-loops.md.
 */
final class LoopPlace {
    private static final long REVIEW_NS = 50_000_000;
    private static final long IDLE_FOR_NS = 1_000_000_000;
    private static final int BUSY_PERCENT = 25;

    private final LongSupplier threadCpuNs;
    private final Consumer<Zone> moveTo;
    private Zone zone = Zone.ANYWHERE;
    private boolean servesCrowd;
    private boolean mayStepAside;
    private long reviewedNs;
    private long cpuAtReviewNs;
    private long busyAtNs;

    LoopPlace(LongSupplier threadCpuNs, Consumer<Zone> moveTo) {
        this.threadCpuNs = threadCpuNs;
        this.moveTo = moveTo;
    }

    void setServesCrowd(boolean serves) {
        servesCrowd = serves;
    }

    void setMayStepAside(boolean may) {
        mayStepAside = may;
    }

    boolean mayStepAside() {
        return mayStepAside;
    }

    /** Call it on the loop's thread, after each turn. */
    void review(long nowNs) {
        if (!mayStepAside) {
            busyAtNs = nowNs;
        } else if (nowNs - reviewedNs >= REVIEW_NS) {
            long cpuNs = threadCpuNs.getAsLong();
            if (reviewedNs == 0 || 100 * (cpuNs - cpuAtReviewNs) > BUSY_PERCENT * (nowNs - reviewedNs)) {
                busyAtNs = nowNs;
            }
            reviewedNs = nowNs;
            cpuAtReviewNs = cpuNs;
        }
        Zone wanted =
                nowNs - busyAtNs > IDLE_FOR_NS ? Zone.LAST_THIRD : servesCrowd ? Zone.FIRST_TWO_THIRDS : Zone.ANYWHERE;
        if (wanted != zone) {
            zone = wanted;
            moveTo.accept(wanted);
        }
    }
}
