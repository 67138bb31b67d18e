package halyard.engine;

import halyard.runtime.Worker;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Watches the free space, and gives things up in turn so that the last of it is never written: new orders and merges
 * when the reserve is reached, cancels at a quarter of it, and all work at an eighth.
 */
final class DiskSpace {
    /** The most that a cancel adds to the journal, the history and its index. */
    static final int BYTES_FOR_A_CANCEL = 256;

    private static final int BYTES_IN_A_CHECKPOINT = 96;
    private static final long INTERVAL_NS = 250_000_000;

    private final ReplicaParts parts;
    private final AtomicLong ordersOnDisk;
    private final Worker worker;
    private final Runnable measure;
    private final Runnable onMeasured = this::onMeasured;
    private long freeBytes;
    private long ownOrders;
    private boolean low;
    private boolean full;
    private long dueNs;

    /** Blocks. {@code ordersOnDisk} sums the open orders of all the replicas that share the disk. */
    DiskSpace(ReplicaParts parts, AtomicLong ordersOnDisk) {
        this.parts = parts;
        this.ordersOnDisk = ordersOnDisk;
        worker = parts.loop().worker("space");
        measure = () -> freeBytes = parts.disk().freeBytes();
        measure.run();
        onMeasured();
    }

    boolean isLow() {
        return low;
    }

    /** Whether the replica must write nothing more. */
    boolean isFull() {
        return full;
    }

    void work(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            worker.run(measure, onMeasured);
        }
    }

    private void onMeasured() {
        long reserved = parts.settings().reservedDiskBytes();
        long orders = parts.matcher().census().openOrders();
        long forClosingOrders =
                ordersOnDisk.addAndGet(orders - ownOrders) * (BYTES_FOR_A_CANCEL + BYTES_IN_A_CHECKPOINT);
        ownOrders = orders;
        if (low != isUnder(reserved + forClosingOrders, low)) {
            low = !low;
            parts.replication().setDiskLow(low);
            parts.history().holdMerges(low);
            parts.loop().log(low ? "the disk is nearly full" : "the disk has room again");
        }
        if (full != isUnder(reserved / 8, full)) {
            full = !full;
            parts.replication().setResting(full);
            parts.loop().log(full ? "the disk is full, so it stops serving until there is room" : "takes part again");
        }
        parts.replication().capacities().setDisk(freeBytes - reserved - forClosingOrders, freeBytes - reserved / 4);
        dueNs = parts.loop().nanoTime() + INTERVAL_NS;
    }

    /** Checkpoints come and go, and must not make a disk on the edge flap. */
    private boolean isUnder(long limit, boolean wasUnder) {
        return freeBytes < (wasUnder ? limit + limit / 4 : limit);
    }
}
