package halyard.engine;

import halyard.replication.Replication;
import halyard.runtime.Worker;

/** Watches the free space, so that new orders stop while there is still room for cancels. */
final class DiskSpace {
    private static final long INTERVAL_NS = 250_000_000;

    private final Replication replication;
    private final Worker worker;
    private final Runnable measure;
    private final Runnable onMeasured;
    private long freeBytes;
    private boolean low;
    private long dueNs;

    DiskSpace(ReplicaParts parts, Worker worker) {
        this.worker = worker;
        replication = parts.replication();
        measure = () -> freeBytes = parts.disk().freeBytes();
        onMeasured = () -> {
            long reserved = parts.settings().reservedDiskBytes();
            // Checkpoints come and go, and must not make a disk on the edge flap.
            if (low != (freeBytes < (low ? reserved + reserved / 4 : reserved))) {
                low = !low;
                replication.setDiskLow(low);
                parts.loop().log(low ? "the disk is nearly full" : "the disk has room again");
            }
            dueNs = parts.loop().nanoTime() + INTERVAL_NS;
        };
    }

    boolean isLow() {
        return low;
    }

    /** One low disk doesn't: the shard can lose that replica, as it can any one. */
    boolean stopsNewOrders() {
        return replication.lacksTwoDisksWithRoom();
    }

    void work(long nowNs) {
        if (nowNs >= dueNs) {
            dueNs = Long.MAX_VALUE;
            worker.run(measure, onMeasured);
        }
    }
}
